package granary.backoffice.files;

import granary.backoffice.iso20022.PaymentInitiation;
import granary.client.keys.KeyAnswer;
import granary.client.keys.KeyView;
import granary.client.keys.KeyedNote;
import granary.client.keys.Note;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.keys.PaymentKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Notes the order in which a file listed its payments when it was opened, so that a copy in another order finds their
 * keys. Each note has the positions of some of the sorted payments, and those that sorting does not move need none.
 *
 * @param opened the key of the file as it was opened
 */
record FileOrder(FileLog log, PaymentKey opened, PaymentInitiation file) {
    /** How the positions of a file with that many payments are written. Two bytes do not reach to the end of a large one. */
    record Layout(int payments) {
        int positionsInANote() {
            return isWide() ? 31 : 47;
        }

        void write(int position, LayoutWriter out) {
            if (isWide()) {
                out.u8(position >> Short.SIZE);
            }
            out.u16(position & 0xffff);
        }

        int read(LayoutReader in) {
            return (isWide() ? in.u8() << Short.SIZE : 0) | in.u16();
        }

        private boolean isWide() {
            return payments > 1 << Short.SIZE;
        }
    }

    /** Returns whether the order has been saved, which must come before the opening. */
    boolean write(Mandate mandate, Supplier<Duration> timeLeft) {
        List<Integer> sorted = file.sortedPositions();
        var layout = new Layout(sorted.size());
        PaymentKey notes = log.names().order(opened, file.meaning());
        var needed = new ArrayList<KeyedNote>();
        for (int first = 0; first < sorted.size(); first += layout.positionsInANote()) {
            int end = Math.min(sorted.size(), first + layout.positionsInANote());
            if (IntStream.range(first, end).anyMatch(rank -> sorted.get(rank) != rank)) {
                var out = new LayoutWriter();
                sorted.subList(first, end).forEach(position -> layout.write(position, out));
                needed.add(new KeyedNote(
                        log.names().item(notes, first),
                        KeyedNote.NO_CONTENT,
                        new Note.Other(Bytes.wrap(out.toArray()))));
            }
        }
        if (needed.isEmpty()) {
            return true;
        }
        mandate.requireInForce();
        return log.keys().write(needed, timeLeft).stream().allMatch(KeyAnswer.Used.class::isInstance);
    }

    /** Returns the position that each payment had at the opening. The view must be as late as that. */
    List<Integer> read(KeyView view) {
        List<Integer> sorted = file.sortedPositions();
        var layout = new Layout(sorted.size());
        PaymentKey notes = log.names().order(opened, file.meaning());
        var positions = new ArrayList<>(sorted);
        for (int first = 0; first < sorted.size(); first += layout.positionsInANote()) {
            LayoutReader noted =
                    view.find(log.names().item(notes, first)).flatMap(Note::in).orElse(null)
                                    instanceof Note.Other(Bytes content)
                            ? new LayoutReader(content.array())
                            : null;
            for (int rank = first; rank < Math.min(sorted.size(), first + layout.positionsInANote()); rank++) {
                positions.set(sorted.get(rank), noted == null ? rank : layout.read(noted));
            }
        }
        return positions;
    }
}
