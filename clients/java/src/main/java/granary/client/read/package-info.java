/**
 * Verified reads. The {@code VerifiedReader} puts a {@code ReadQuery} to executors until one answers with a proof that
 * is fresh enough. Pages of feeds and statements come through the {@code IndexerClient}, from the executors that keep
 * the index.
 */
@NullMarked
package granary.client.read;

import org.jspecify.annotations.NullMarked;
