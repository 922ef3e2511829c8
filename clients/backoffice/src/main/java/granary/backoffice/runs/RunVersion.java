package granary.backoffice.runs;

import granary.client.keys.KeyedNote;
import granary.client.keys.Note;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One version of a run, and what has used its items' keys so far.
 *
 * @param uses by the item's position
 */
record RunVersion(Opening opening, List<PaymentKey> items, List<Optional<KeyUse>> uses) {
    /**
     * What the note that opens a version says.
     *
     * @param file the digest of all the file's rows
     * @param owed the digest of those that are its items
     * @param retries whether the refusals before this version are set aside
     */
    record Opening(Fingerprint file, int rows, Fingerprint owed, int items, boolean retries) {
        /** Returns nothing if the key was used to cancel the run. */
        static Optional<Opening> in(KeyUse use) {
            if (Note.in(use).orElseThrow() instanceof Note.Other(Bytes content)) {
                var in = new LayoutReader(content.array());
                return Optional.of(new Opening(use.fingerprint(), in.i32(), Fingerprint.read(in), in.i32(), in.flag()));
            }
            return Optional.empty();
        }

        KeyedNote under(PaymentKey key) {
            byte[] content = new LayoutWriter()
                    .i32(rows)
                    .put(owed)
                    .i32(items)
                    .flag(retries)
                    .toArray();
            return new KeyedNote(key, file, new Note.Other(Bytes.wrap(content)));
        }
    }

    /** Returns the positions of the items that may still be paid. */
    List<Integer> unused() {
        return IntStream.range(0, items.size())
                .parallel()
                .filter(position -> uses.get(position).isEmpty())
                .boxed()
                .toList();
    }

    List<RowOutcome> outcomes() {
        return uses.parallelStream()
                .flatMap(use -> use.flatMap(RowOutcome::in).stream())
                .toList();
    }

    /** Returns the notes that have withdrawn or cancelled items, in no order. */
    Stream<Note> notes() {
        return uses.parallelStream().flatMap(use -> use.flatMap(Note::in).stream());
    }
}
