/**
 * Reads old history from the holders' packs, where pieces no longer have Merkle paths. A <b>stripe</b> is about 8 MiB of a volume's
 * blocks and batches, and each holder has one <b>shard</b> of it. A {@code StripeManifest} has the hashes of all the shards.
 *
 * <p>A manifest only tells a {@code StripeReader} which shards belong together. Nothing is believed on its word: blocks are checked
 * by their hashes, down from one that the reader knows, and batches by their roots. So any number of lying holders can only withhold.
 */
@NullMarked
package granary.protocol.stripe;

import org.jspecify.annotations.NullMarked;
