package granary.backoffice.iso20022;

import granary.backoffice.iso20022.AccountName.Scheme;
import granary.protocol.codec.MalformedException;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads an ISO 20022 {@code pain.001} (customer credit transfer initiation), versions 03 to 12. The fields that matter
 * here hardly differ among the versions.
 */
public final class Pain001 {
    /** Leaves each payment room for names and addresses, indented. */
    public static final int MAX_BYTES = 160 << 20;

    /** The payments of one file. */
    public static final int MAX_TRANSFERS = 100_000;

    /** The remittance texts of one file, which are held until its report is written. */
    public static final int MAX_TEXT_CHARS = 16 << 20;

    /**
     * What has been kept of a file that is being read.
     *
     * @param keptBytes the heap that its payments and the terms of its blocks take
     * @param xmlBytes the greatest length of XML that has been held as a tree, while the parser still has room for it
     */
    public record Size(int payments, long keptBytes, int xmlBytes) {}

    /** The standard allows 18 digits. This leaves room for zeros around them. */
    private static final int MAX_AMOUNT_CHARS = 64;

    /** The proprietary scheme by which a file says that a number is the ledger's, whatever bank it names. */
    static final String LEDGER_SCHEME = "GRANARY";

    /** The standard's scheme for an account's number at its own bank, which is what a number with no scheme is. */
    private static final String PLAIN_SCHEME = "BBAN";

    private static final List<String> VERSIONS = IntStream.rangeClosed(3, 12)
            .mapToObj(version -> "pain.001.001." + (version < 10 ? "0" : "") + version)
            .toList();
    private static final Pattern SPACES = Pattern.compile("[\\s\\p{Cc}]+");

    /** The terms that a {@code PmtInf} sets for all its payments. The schema puts them before the first. */
    record BlockTerms(
            String id, AccountName debtor, BankAgent bank, RequestedDate date, Optional<String> unsupported) {}

    private Pain001() {}

    public static PaymentInitiation read(byte[] xml) {
        return read(new ByteArrayInputStream(xml), Optional.empty(), _ -> {});
    }

    /**
     * Throws a {@link MalformedException} as soon as the XML proves to be no such message, or too large.
     *
     * @param sentIn the charset that came with it, which puts its text in doubt if it declares another
     * @param room hears of the file's growth, and may throw to stop it
     */
    public static PaymentInitiation read(InputStream xml, Optional<Charset> sentIn, Consumer<Size> room) {
        var payments = new PaymentCollector(room);
        return payments.finish(MessageParser.parse(xml, sentIn, VERSIONS, payments));
    }

    public static void requireLength(long bytes) {
        MalformedException.require(bytes <= MAX_BYTES, "a payment file has at most 160 MiB");
    }

    /** {@code ReqdExctnDt} is a date until version 07, and later a choice between a date and a time. */
    static BlockTerms terms(ParsedElement block) {
        ParsedElement requested = block.get("ReqdExctnDt");
        ParsedElement date = requested.text().isEmpty() ? onlyChild(requested) : requested;
        return new BlockTerms(
                label(block, "PmtInfId"),
                account(block, "DbtrAcct", () -> Scheme.LEDGER),
                BankAgent.in(block, "DbtrAgt"),
                RequestedDate.in(date),
                unsupported(block));
    }

    static CreditTransfer transfer(BlockTerms block, ParsedElement payment) {
        ParsedElement amount = amount(payment);
        // A shorter mistake rejects only its own payment.
        MalformedException.require(
                amount.currency().length() <= PaymentReference.MAX_ID_CHARS, "Ccy must be a code of three letters");
        MalformedException.require(amount.text().length() <= MAX_AMOUNT_CHARS, "an amount has at most 18 digits");
        return new CreditTransfer(
                new CreditTransfer.Labels(
                        block.id,
                        payment.text("PmtId/InstrId").map(_ -> label(payment, "PmtId/InstrId")),
                        label(payment, "PmtId/EndToEndId")),
                new PaymentReference(id(payment, "PmtId/EndToEndId"), remittance(payment)),
                block.debtor,
                account(payment, "CdtrAcct", () -> schemeByAgents(payment, block.bank)),
                new BigDecimal(amount.text()),
                amount.currency(),
                block.date,
                block.unsupported.or(() -> unsupported(payment)));
    }

    static String id(ParsedElement parent, String path) {
        return parent.text(path)
                .filter(text -> text.length() <= PaymentReference.MAX_ID_CHARS)
                .orElseThrow(() -> new MalformedException(path + " must have 1 to 35 characters"));
    }

    /** Returns an id as it was sent, unless its spaces make it too long for a report. */
    static String label(ParsedElement parent, String path) {
        String id = id(parent, path);
        String written = parent.get(path).written();
        return written.length() <= PaymentReference.MAX_ID_CHARS ? written : id;
    }

    private static ParsedElement amount(ParsedElement payment) {
        ParsedElement chosen = onlyChild(payment.get("Amt"));
        return chosen.find("Amt").orElse(chosen);
    }

    private static AccountName account(ParsedElement parent, String name, Supplier<Scheme> ofPlainNumber) {
        Optional<ParsedElement> given = parent.find(name + "/Id").map(Pain001::onlyChild);
        if (given.isEmpty()) {
            return new AccountName(Scheme.LEDGER, "");
        }
        ParsedElement id = given.get();
        return id.name().equals("IBAN")
                ? AccountName.iban(id(parent, name + "/Id/IBAN"))
                : new AccountName(statedScheme(id).orElseGet(ofPlainNumber), id(id, "Id"));
    }

    /** Returns whose number it is, if its own scheme or issuer says so. */
    private static Optional<Scheme> statedScheme(ParsedElement number) {
        String scheme =
                number.text("SchmeNm/Prtry").or(() -> number.text("SchmeNm/Cd")).orElse(PLAIN_SCHEME);
        if (scheme.equals(LEDGER_SCHEME)) {
            return Optional.of(Scheme.LEDGER);
        }
        return scheme.equals(PLAIN_SCHEME) && number.text("Issr").isEmpty()
                ? Optional.empty()
                : Optional.of(Scheme.FOREIGN);
    }

    /** A creditor's plain number is the ledger's only at the debtor's own bank. */
    private static Scheme schemeByAgents(ParsedElement payment, BankAgent debtorsBank) {
        List<BankAgent> otherBanks = Stream.of("IntrmyAgt1", "IntrmyAgt2", "IntrmyAgt3", "CdtrAgt")
                .map(agent -> BankAgent.in(payment, agent))
                .filter(agent -> !agent.isAbsentOr(debtorsBank))
                .toList();
        if (!otherBanks.stream().allMatch(debtorsBank::sharesCodesWith)) {
            return Scheme.FOREIGN;
        }
        return otherBanks.isEmpty() ? Scheme.LEDGER : Scheme.DOUBTFUL;
    }

    /** The structured references come first, so that they are the last to be cut. */
    private static String remittance(ParsedElement payment) {
        String text = Stream.of("Strd/CdtrRefInf/Ref", "Strd/RfrdDocInf/Nb", "Ustrd", "Strd/AddtlRmtInf")
                .flatMap(path -> payment.all("RmtInf/" + path))
                .map(ParsedElement::text)
                .collect(Collectors.joining(" "));
        return SPACES.matcher(text).replaceAll(" ").strip();
    }

    private static Optional<String> unsupported(ParsedElement blockOrPayment) {
        if (blockOrPayment.text("PmtMtd").equals(Optional.of("CHK"))
                || blockOrPayment.find("ChqInstr").isPresent()) {
            return Optional.of("the ledger writes no cheques");
        }
        if (blockOrPayment.find("InstrForDbtrAgt").isPresent()) {
            return Optional.of("nobody reads InstrForDbtrAgt before the ledger pays");
        }
        return blockOrPayment.find("Amt/EqvtAmt").map(_ -> "the ledger converts no currencies, so give InstdAmt");
    }

    private static ParsedElement onlyChild(ParsedElement choice) {
        MalformedException.require(
                choice.children().size() == 1, choice.name() + " must hold exactly one of its alternatives");
        return choice.children().getFirst();
    }
}
