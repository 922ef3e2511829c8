package granary.backoffice.files;

import granary.backoffice.iso20022.AccountName;
import granary.backoffice.iso20022.IbanTable;
import granary.client.journal.PaymentJournal;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * Every account that a journal has seen each IBAN name. The ledger shows a forgotten payment under its debtor's number,
 * and a repeat may give an IBAN that has left that account since.
 */
record IbanHolders(PaymentJournal journal) {
    private static final String LAST_TABLE = "holders";

    /** Adds the table's accounts, and takes none away. */
    void learn(IbanTable table) {
        Hash digest = HashDomain.LEAF.hash(out ->
                table.accounts().forEach((iban, account) -> out.text(iban).i64(account)));
        if (table.accounts().isEmpty() || journal.note(LAST_TABLE, Hash::read).equals(Optional.of(digest))) {
            return;
        }
        var notes = new HashMap<String, Encodable>();
        notes.put(LAST_TABLE, digest);
        table.accounts().forEach((iban, account) -> {
            List<Long> known = of(iban);
            if (!known.contains(account)) {
                notes.put(key(iban), out -> {
                    out.i32(known.size() + 1).i64(account);
                    known.forEach(out::i64);
                });
            }
        });
        journal.writeObservations(notes);
    }

    List<Long> of(AccountName name) {
        return name.scheme() == AccountName.Scheme.IBAN ? of(name.id()) : List.of();
    }

    private List<Long> of(String iban) {
        return journal.note(key(iban), in -> in.each(in.i32(), LayoutReader::i64))
                .orElse(List.of());
    }

    private static String key(String iban) {
        return "holders/" + iban.toUpperCase(Locale.ROOT);
    }
}
