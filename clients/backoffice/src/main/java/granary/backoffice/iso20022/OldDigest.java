package granary.backoffice.iso20022;

import granary.backoffice.iso20022.AccountName.Scheme;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import java.security.MessageDigest;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The digest by which the journals of version 0.2 know a file. It must never change, or a file that such a journal has
 * paid would be taken for another. It decides nothing about who is paid.
 */
final class OldDigest {
    private static final List<String> COMPARED = List.of(
            "BIC",
            "BICFI",
            "ClrSysMmbId/MmbId",
            "ClrSysMmbId/ClrSysId/Cd",
            "ClrSysMmbId/ClrSysId/Prtry",
            "LEI",
            "Nm",
            "Othr/Id");

    private final MessageDigest digest = HashDomain.LEAF.begin();
    private List<String> debtorsBank = List.of();
    private AccountName debtor = new AccountName(Scheme.LEDGER, "");

    void beginBlock(ParsedElement block) {
        debtorsBank = bank(block, "DbtrAgt").toList();
        debtor = account(block, "DbtrAcct", false);
    }

    /** The transfer is the one that was read from the payment. */
    void add(ParsedElement payment, CreditTransfer asked) {
        AccountName creditor =
                account(payment, "CdtrAcct", !bank(payment, "CdtrAgt").allMatch(debtorsBank::contains));
        var out = new LayoutWriter();
        asked.labels().writeGeneratorsIds(out);
        out.text(asked.endToEndId()).text(asked.reference().remittance());
        Stream.of(debtor, creditor)
                .forEach(name -> out.text(name.scheme().name()).text(name.id()));
        out.text(asked.amount().stripTrailingZeros().toPlainString()).text(asked.currency());
        digest.update(out.flag(asked.unsupported().isPresent()).toArray());
    }

    Hash finish() {
        return Hash.at(digest.digest(), 0);
    }

    private static AccountName account(ParsedElement parent, String name, boolean atAnotherBank) {
        boolean claimed = parent.text(name + "/Id/Othr/SchmeNm/Prtry").equals(Optional.of(Pain001.LEDGER_SCHEME));
        return parent.text(name + "/Id/IBAN")
                .map(iban -> new AccountName(Scheme.IBAN, iban))
                .or(() -> parent.text(name + "/Id/Othr/Id")
                        .map(id -> new AccountName(atAnotherBank && !claimed ? Scheme.FOREIGN : Scheme.LEDGER, id)))
                .orElse(new AccountName(Scheme.LEDGER, ""));
    }

    private static Stream<String> bank(ParsedElement parent, String agent) {
        return COMPARED.stream()
                .flatMap(path -> parent.text(agent + "/FinInstnId/" + path).stream())
                .filter(name -> !name.equals(PaymentReference.NOT_PROVIDED));
    }
}
