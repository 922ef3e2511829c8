package granary.gateway.keys;

import granary.client.keys.Note;
import granary.gateway.access.Permission;
import granary.gateway.access.Signatories;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.keys.log.KeyUse;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The note that binds a key to a bulk, before any of its transfers is sent.
 *
 * @param payers all the accounts that sign, which lets a token for those cancel what is left. It is empty if they are too
 *     many for a note, or if a member signs, or if the bulk does more than pay
 * @param rights is empty if the bulk only pays, and either its payers or its transactions' origins are all that sign.
 *     Otherwise it has the rights that its operations need
 * @param old whether the bulk is of release 0.2. Its transfers' keys are only ever imported, and never paid or cancelled
 */
public record BulkOpening(int count, List<Long> payers, Set<Permission> rights, boolean old) {
    private static final int MAX_PAYERS = 11;

    /** The order is that of the bits in a note, so it never changes. */
    private static final List<Permission> RIGHTS =
            List.of(Permission.PAY, Permission.OPEN, Permission.FREEZE, Permission.ISSUE, Permission.REKEY);

    /**
     * Makes the opening of a new bulk.
     *
     * @param originsSignAlone whether each transaction is signed for its origin and nobody else
     */
    public static BulkOpening of(int count, Signatories all, boolean originsSignAlone) {
        boolean onlyPays = all.rights().equals(Set.of(Permission.PAY)) && all.areAccounts();
        if (onlyPays && all.origins().size() <= MAX_PAYERS) {
            return new BulkOpening(count, List.copyOf(all.origins()), Set.of(), false);
        }
        return new BulkOpening(count, List.of(), onlyPays && originsSignAlone ? Set.of() : all.rights(), false);
    }

    public static BulkOpening ofOld(int count) {
        return new BulkOpening(count, List.of(), Set.of(), true);
    }

    public static Optional<BulkOpening> in(KeyUse use) {
        return Note.in(use).flatMap(note -> switch (note) {
            case Note.Opened(int count) -> Optional.of(ofOld(count));
            case Note.Other(Bytes content) -> Optional.of(LayoutReader.decode(content.array(), BulkOpening::read));
            default -> Optional.empty();
        });
    }

    /** The rights are written as one negative payer, which release 0.5 reads as an account that no limited token covers. */
    public Note note() {
        if (old) {
            return new Note.Opened(count);
        }
        List<Long> listed = rights.isEmpty()
                ? payers
                : List.of(-rights.stream().mapToLong(BulkOpening::bitOf).sum());
        LayoutWriter out = new LayoutWriter().i32(count).u8(listed.size());
        listed.forEach(out::i64);
        return new Note.Other(Bytes.wrap(out.toArray()));
    }

    private static BulkOpening read(LayoutReader in) {
        int count = in.i32();
        List<Long> listed = in.each(in.u8(), LayoutReader::i64);
        if (listed.size() != 1 || listed.getFirst() >= 0) {
            return new BulkOpening(count, listed, Set.of(), false);
        }
        Set<Permission> rights = RIGHTS.stream()
                .filter(right -> (-listed.getFirst() & bitOf(right)) != 0)
                .collect(Collectors.toSet());
        return new BulkOpening(count, List.of(), rights, false);
    }

    private static long bitOf(Permission right) {
        return 1L << RIGHTS.indexOf(right);
    }
}
