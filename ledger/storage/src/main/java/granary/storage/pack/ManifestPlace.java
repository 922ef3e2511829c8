package granary.storage.pack;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.stripe.StripeManifest;

/**
 * Where a stripe lies in a volume's file of manifests. That has, for each stripe, its manifest and then the proofs of its odd batches, with
 * their pieces. A table of these places follows, and then the pack's head.
 */
record ManifestPlace(long start, int manifestBytes, int oddBatches) implements Encodable {
    /** The length of one stripe's entry in the table of a file of manifests. */
    private static final int BYTES = 16;

    /** Reads the place of the stripe with this number, counted from the newest. */
    static ManifestPlace of(ImmutableFiles.Reader file, PackHead head, int stripe) {
        long headEnd = file.length() - Integer.BYTES;
        long tableEnd = headEnd - new LayoutReader(StripeFiles.sound(file, headEnd, Integer.BYTES)).i32();
        var in = new LayoutReader(
                StripeFiles.sound(file, tableEnd - (long) (head.stripes().size() - stripe) * BYTES, BYTES));
        return new ManifestPlace(in.i64(), in.i32(), in.i32());
    }

    StripeManifest manifestIn(ImmutableFiles.Reader file) {
        return LayoutReader.decode(StripeFiles.sound(file, start, manifestBytes), StripeManifest::read);
    }

    /** The records have their pieces, so nothing is read of a pack. */
    StripeFiles oddIn(ImmutableFiles.Reader file) {
        return new StripeFiles(ImmutableFiles.Reader.UNAVAILABLE, 0, file, start + manifestBytes, oddBatches);
    }

    @Override
    public void write(LayoutWriter out) {
        out.i64(start).i32(manifestBytes).i32(oddBatches);
    }
}
