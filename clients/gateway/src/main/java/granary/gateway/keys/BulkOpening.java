package granary.gateway.keys;

import granary.client.keys.Note;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.keys.log.KeyUse;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The note that binds a key to a bulk, before any of its transfers is sent.
 *
 * @param payers lets a token for those accounts cancel what is left. It is empty if they are too many for a note
 * @param old whether the bulk is of release 0.2. Its transfers' keys are only ever imported, and never paid or cancelled
 */
public record BulkOpening(int count, List<Long> payers, boolean old) {
    private static final int MAX_PAYERS = 11;

    public static BulkOpening of(int count, Set<Long> payers) {
        return new BulkOpening(count, payers.size() > MAX_PAYERS ? List.of() : List.copyOf(payers), false);
    }

    public static Optional<BulkOpening> in(KeyUse use) {
        return Note.in(use).flatMap(note -> switch (note) {
            case Note.Opened(int count) -> Optional.of(new BulkOpening(count, List.of(), true));
            case Note.Other(Bytes content) ->
                Optional.of(LayoutReader.decode(
                        content.array(), in -> new BulkOpening(in.i32(), in.each(in.u8(), LayoutReader::i64), false)));
            default -> Optional.empty();
        });
    }

    public Note note() {
        if (old) {
            return new Note.Opened(count);
        }
        LayoutWriter out = new LayoutWriter().i32(count).u8(payers.size());
        payers.forEach(out::i64);
        return new Note.Other(Bytes.wrap(out.toArray()));
    }
}
