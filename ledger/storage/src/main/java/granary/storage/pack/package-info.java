/**
 * Keeps closed volumes in immutable files: a <b>pack</b> with this seat's shards, and a <b>proof file</b> with the batches'
 * headers and Merkle paths. {@code docs/formats.md} has their layout.
 *
 * <p>There is one way to make them, whether the volume has just closed, was written by an earlier release, or has been lost. A
 * {@code VolumeBuild} takes the volume's blocks from a {@code BlockDescent}, newest first, so that their hashes prove them. It
 * takes each piece from the database, or from the sound parts of the old files, or else from a {@code PieceSource}.
 *
 * <p>The {@code VolumeCatalogue} knows where each closed volume is, and the {@code VolumePacker} chooses the next one to build.
 * Files that are already there count only once the {@code PackLinker} has linked them to the chain, but are served at once.
 * The {@code PackedPieceSweeper} then deletes from the database, and a {@code PackReader} serves from the files.
 *
 * <p>In a ledger that prunes, a volume has a third file, with its stripes' <b>manifests</b>. A {@code StripeRebuilder} then takes the
 * place of the {@code PieceSource}: it rebuilds every stripe whole, and computes this seat's share and the manifest from it.
 * The {@code ProofPruner} deletes a volume's proof file once enough holders have read that back.
 */
@NullMarked
package granary.storage.pack;

import org.jspecify.annotations.NullMarked;
