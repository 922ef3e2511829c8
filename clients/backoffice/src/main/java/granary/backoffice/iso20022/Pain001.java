package granary.backoffice.iso20022;

import granary.backoffice.iso20022.AccountName.Scheme;
import granary.protocol.codec.MalformedException;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.format.ResolverStyle;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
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
     * @param xmlBytes the length of the XML that is held as a tree
     */
    public record Size(int payments, int blocks, long textChars, int xmlBytes) {}

    /** The proprietary scheme by which a file says that a number is the ledger's, whatever bank it names. */
    static final String LEDGER_SCHEME = "GRANARY";

    /** The standard's scheme for an account's number at its own bank, which is what a number with no scheme is. */
    private static final String PLAIN_SCHEME = "BBAN";

    private static final List<String> VERSIONS = IntStream.rangeClosed(3, 12)
            .mapToObj(version -> "pain.001.001." + (version < 10 ? "0" : "") + version)
            .toList();
    private static final Pattern SPACES = Pattern.compile("[\\s\\p{Cc}]+");

    /** The schema allows any number of decimal places, and 24:00:00 for the end of a day. */
    private static final Pattern BELOW_NANOS = Pattern.compile("(?<=\\.[0-9]{9})[0-9]+");

    private static final DateTimeFormatter DATE_TIME =
            DateTimeFormatter.ISO_DATE_TIME.withResolverStyle(ResolverStyle.SMART);

    /** The terms that a {@code PmtInf} sets for all its payments. The schema puts them before the first. */
    record BlockTerms(
            String id,
            AccountName debtor,
            BankAgent bank,
            String requestedDate,
            LocalDateTime notBefore,
            Optional<String> unsupported) {}

    private Pain001() {}

    public static PaymentInitiation read(byte[] xml) {
        return read(new ByteArrayInputStream(xml), _ -> {});
    }

    /**
     * Throws a {@link MalformedException} as soon as the XML proves to be no such message, or too large.
     *
     * @param room hears of the file's growth, and may throw to stop it
     */
    public static PaymentInitiation read(InputStream xml, Consumer<Size> room) {
        var payments = new PaymentCollector(room);
        return payments.finish(MessageParser.parse(xml, VERSIONS, payments));
    }

    public static void requireLength(long bytes) {
        MalformedException.require(bytes <= MAX_BYTES, "a payment file has at most 160 MiB");
    }

    /** {@code ReqdExctnDt} is a date until version 07, and later a choice between a date and a time. */
    static BlockTerms terms(ParsedElement block) {
        ParsedElement requested = block.get("ReqdExctnDt");
        ParsedElement date = requested.text().isEmpty() ? onlyChild(requested) : requested;
        return new BlockTerms(
                id(block, "PmtInfId"),
                account(block, "DbtrAcct", _ -> Scheme.LEDGER),
                BankAgent.in(block, "DbtrAgt"),
                date.text(),
                notBefore(date),
                unsupported(block));
    }

    static CreditTransfer transfer(BlockTerms block, ParsedElement payment) {
        ParsedElement amount = amount(payment);
        return new CreditTransfer(
                block.id,
                payment.text("PmtId/InstrId").map(_ -> id(payment, "PmtId/InstrId")),
                new PaymentReference(id(payment, "PmtId/EndToEndId"), remittance(payment)),
                block.debtor,
                account(payment, "CdtrAcct", number -> schemeOf(number, payment, block.bank)),
                new BigDecimal(amount.text()),
                amount.currency(),
                block.requestedDate,
                block.notBefore,
                block.unsupported.or(() -> unsupported(payment)));
    }

    static String id(ParsedElement parent, String path) {
        return parent.text(path)
                .filter(text -> text.length() <= PaymentReference.MAX_ID_CHARS)
                .orElseThrow(() -> new MalformedException(path + " must have 1 to 35 characters"));
    }

    private static ParsedElement amount(ParsedElement payment) {
        ParsedElement chosen = onlyChild(payment.get("Amt"));
        return chosen.find("Amt").orElse(chosen);
    }

    private static AccountName account(ParsedElement parent, String name, Function<ParsedElement, Scheme> ofNumber) {
        Optional<ParsedElement> given = parent.find(name + "/Id").map(Pain001::onlyChild);
        if (given.isEmpty()) {
            return new AccountName(Scheme.LEDGER, "");
        }
        ParsedElement id = given.get();
        return id.name().equals("IBAN")
                ? AccountName.iban(id(parent, name + "/Id/IBAN"))
                : new AccountName(ofNumber.apply(id), id(id, "Id"));
    }

    /** A creditor's number is the ledger's if the file says so, or says nothing that would make it somebody else's. */
    private static Scheme schemeOf(ParsedElement number, ParsedElement payment, BankAgent debtorsBank) {
        Optional<String> scheme = number.text("SchmeNm/Prtry").or(() -> number.text("SchmeNm/Cd"));
        if (scheme.equals(Optional.of(LEDGER_SCHEME))) {
            return Scheme.LEDGER;
        }
        List<BankAgent> otherBanks = Stream.of("IntrmyAgt1", "IntrmyAgt2", "IntrmyAgt3", "CdtrAgt")
                .map(agent -> BankAgent.in(payment, agent))
                .filter(agent -> !agent.isAbsentOr(debtorsBank))
                .toList();
        if (!scheme.orElse(PLAIN_SCHEME).equals(PLAIN_SCHEME)
                || number.text("Issr").isPresent()
                || !otherBanks.stream().allMatch(debtorsBank::sharesCodesWith)) {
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

    private static LocalDateTime notBefore(ParsedElement given) {
        try {
            if (!given.name().equals("DtTm")) {
                return LocalDate.parse(given.text(), DateTimeFormatter.ISO_DATE).atStartOfDay();
            }
            var moment = DATE_TIME.parseBest(
                    BELOW_NANOS.matcher(given.text()).replaceFirst(""), OffsetDateTime::from, LocalDateTime::from);
            return moment instanceof OffsetDateTime zoned
                    ? zoned.atZoneSameInstant(ZoneId.systemDefault()).toLocalDateTime()
                    : LocalDateTime.from(moment);
        } catch (DateTimeException _) {
            throw new MalformedException("ReqdExctnDt must be a date such as 2027-09-30");
        }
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
