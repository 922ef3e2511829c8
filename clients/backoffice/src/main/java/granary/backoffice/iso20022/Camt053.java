package granary.backoffice.iso20022;

import granary.client.trade.TradeException;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.genesis.Epoch;
import granary.protocol.state.Entry;
import granary.protocol.statement.AccountStatement;
import granary.protocol.transaction.PaymentId;
import java.io.IOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Writes a verified statement as an ISO 20022 {@code camt.053} (bank-to-customer statement), version 08. The booked
 * balance includes what is held, so placing or releasing a hold books nothing, and posting one is a debit.
 */
public final class Camt053 implements XmlDocument {
    private static final int MAX_DIGITS = 18;
    private static final int MAX_DECIMALS = 5;
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSxxx", Locale.ROOT);
    private static final String SCHEME = "<SchmeNm><Prtry>" + Pain001.LEDGER_SCHEME + "</Prtry></SchmeNm>";

    private final AccountStatement statement;
    private final IbanTable ibans;
    private final String currency;
    private final int scale;
    private final List<Entry> booked;
    private final Map<PaymentId, String> returnedReferences;
    private final StatementZone zone;
    private final String heading;

    /** A block's entries share their time, which costs more to format than all the rest of one. */
    private record Moment(long millis, String time, String day) {
        static Moment of(OffsetDateTime time) {
            // The standard also allows a time for a day, which some importers cannot read.
            return new Moment(
                    time.toInstant().toEpochMilli(), TIME.format(time), "<Dt>" + time.toLocalDate() + "</Dt>");
        }
    }

    private Camt053(
            AccountStatement statement,
            PaymentHistory history,
            Epoch epoch,
            IbanTable ibans,
            StatementZone zone,
            long nowMillis)
            throws InterruptedException {
        this.statement = statement;
        this.ibans = ibans;
        this.zone = zone;
        currency = CurrencyCodes.of(statement.assetId());
        scale = statement.scale();
        booked =
                statement.entries().stream().filter(entry -> change(entry) != 0).toList();
        booked.forEach(entry -> withinStandard(decimal(change(entry))));
        booked.stream().mapToLong(Entry::timeMillis).distinct().forEach(zone::timeAt);
        heading = heading(epoch, nowMillis);
        returnedReferences = history.referencesOfReturned(PaymentHistory.Page.of(statement));
    }

    /**
     * Throws a {@link TradeException} if an amount has more digits than the standard allows, since nothing is rounded. Throws
     * what {@link StatementZone#timeAt} does if a day is in doubt.
     */
    public static XmlDocument of(
            AccountStatement statement,
            PaymentHistory history,
            Epoch epoch,
            IbanTable ibans,
            StatementZone zone,
            long nowMillis)
            throws InterruptedException {
        // An error can be reported only before the document has begun.
        var _ = ibans.ibanOf(statement.account().number());
        statement.entries().forEach(entry -> ibans.ibanOf(entry.counterparty()));
        return new Camt053(statement, history, epoch, ibans, zone, nowMillis);
    }

    /** Each entry is one line, since indentation would be over half of the file. */
    @Override
    public void writeTo(Writer out) throws IOException {
        out.write(heading);
        Moment moment = momentAt(statement.fromMillis());
        for (Entry entry : booked) {
            moment = moment.millis == entry.timeMillis() ? moment : momentAt(entry.timeMillis());
            out.write(entry(entry, moment));
        }
        out.write("</Stmt>\n</BkToCstmrStmt>\n</Document>\n");
        out.flush();
    }

    private Moment momentAt(long millis) {
        return Moment.of(zone.timeAt(millis));
    }

    private String heading(Epoch epoch, long nowMillis) {
        String id = MessageWriter.idOf(new LayoutWriter()
                .put(epoch.network())
                .i64(statement.number())
                .i64(statement.fromMillis())
                .i64(statement.toMillis()));
        String created = element("CreDtTm", Moment.of(MessageWriter.time(nowMillis)).time);
        Moment first = momentAt(statement.fromMillis());
        // The standard's period includes its last moment.
        Moment last = momentAt(Math.max(statement.fromMillis(), statement.toMillis() - 1));
        AccountStatement.Position opening = statement.opening();
        AccountStatement.Position closing = statement.closing();
        return String.join(
                "\n",
                "<?xml version=\"1.0\" encoding=\"UTF-8\"?>",
                "<Document xmlns=\"" + MessageSchemas.NAMESPACE_PREFIX + "camt.053.001.08\">",
                "<BkToCstmrStmt>",
                element("GrpHdr", element("MsgId", id) + created),
                "<Stmt>",
                element("Id", id),
                created,
                element("FrToDt", element("FrDtTm", first.time) + element("ToDtTm", last.time)),
                ownAccount(epoch),
                balance("OPBD", opening.balance() + opening.held(), first),
                balance("CLBD", closing.balance() + closing.held(), last),
                balance("CLAV", closing.balance(), last),
                element(
                        "TxsSummry",
                        total("TtlNtries", _ -> true)
                                + total("TtlCdtNtries", Camt053::isCredit)
                                + total("TtlDbtNtries", entry -> !isCredit(entry))),
                "");
    }

    /** The account's member stands for its bank. */
    private String ownAccount(Epoch epoch) {
        int member = statement.account().member();
        String bank =
                element("Nm", MessageWriter.escaped(epoch.members().get(member).name())) + numbered(member);
        return element(
                "Acct",
                accountId(statement.number())
                        + element("Ccy", currency)
                        + element("Nm", MessageWriter.escaped(statement.assetId() + " account " + statement.number()))
                        + element("Svcr", element("FinInstnId", bank)));
    }

    private String balance(String type, long minorUnits, Moment moment) {
        return "<Bal><Tp><CdOrPrtry><Cd>" + type + "</Cd></CdOrPrtry></Tp>" + amount(minorUnits, true)
                + element("Dt", moment.day) + "</Bal>";
    }

    /** Adds up the amounts without their signs. */
    private String total(String name, Predicate<Entry> counts) {
        List<Entry> entries = booked.stream().filter(counts).toList();
        BigDecimal sum = entries.stream().map(entry -> decimal(change(entry))).reduce(decimal(0), BigDecimal::add);
        return element(
                name,
                element("NbOfNtries", Integer.toString(entries.size()))
                        + element("Sum", withinStandard(sum).toPlainString()));
    }

    private String entry(Entry entry, Moment moment) {
        String amount = amount(change(entry), isCredit(entry));
        var reference = referenceOf(entry);
        String remittance = MessageWriter.escaped(reference.remittance());
        return "<Ntry><NtryRef>" + entry.sequence() + "</NtryRef>" + amount + "<Sts><Cd>BOOK</Cd></Sts>"
                + "<BookgDt>" + moment.day + "</BookgDt><ValDt>" + moment.day + "</ValDt>"
                // Importers drop an entry whose AcctSvcrRef they have seen. A transaction can make several entries, so
                // its id would not do.
                + "<AcctSvcrRef>" + entry.member() + "-" + entry.sequence() + "</AcctSvcrRef>"
                + transactionCode(entry)
                + "<NtryDtls><TxDtls><Refs>"
                + element("AcctSvcrRef", MessageWriter.servicerReference(entry.transaction()))
                + element("EndToEndId", MessageWriter.escaped(reference.endToEndId()))
                + entry.returned()
                        .map(payment -> element("TxId", payment.id().toString().replace("-", "")))
                        .orElse("") + "</Refs>" + amount
                + element(
                        "RltdPties",
                        element(isCredit(entry) ? "DbtrAcct" : "CdtrAcct", accountId(entry.counterparty())))
                + (remittance.isEmpty() ? "" : element("RmtInf", element("Ustrd", remittance)))
                + "<RltdDts><AccptncDtTm>" + moment.time + "</AccptncDtTm></RltdDts>"
                + entry.returned()
                        .map(payment -> element("RtrInf", element("AddtlInf", payment.toString())))
                        .orElse("") + "</TxDtls></NtryDtls>"
                // AqBanking, which GnuCash imports with, takes an entry's text only from here.
                + (remittance.isEmpty() ? "" : element("AddtlNtryInf", remittance))
                + "</Ntry>\n";
    }

    /** A return has its payment's id, by which accounting programs match them. */
    private PaymentReference referenceOf(Entry entry) {
        return entry.returned()
                .map(payment -> {
                    var own = PaymentReference.inLedger(entry.reference().replaceFirst("^\\S+ ?", ""));
                    String paid = returnedReferences.get(payment);
                    return paid == null ? own : own.withIdOf(PaymentReference.inLedger(paid));
                })
                .orElseGet(() -> PaymentReference.inLedger(entry.reference()));
    }

    /**
     * Codes a transfer as a book transfer, issued or received, and an issue or a redemption as a miscellaneous credit
     * or debit.
     */
    private static String transactionCode(Entry entry) {
        boolean other = entry.kind() == Entry.Kind.ISSUE || entry.kind() == Entry.Kind.REDEEM;
        // A return keeps the family of its payment, which went the other way.
        boolean isReturn = entry.kind() == Entry.Kind.RETURN;
        String ofCredit = other ? "MCOP" : "RCDT";
        String ofDebit = other ? "MDOP" : "ICDT";
        return "<BkTxCd><Domn><Cd>PMNT</Cd><Fmly><Cd>" + (isCredit(entry) != isReturn ? ofCredit : ofDebit) + "</Cd>"
                + "<SubFmlyCd>" + (other ? "OTHR" : isReturn ? "RRTN" : "BOOK") + "</SubFmlyCd></Fmly></Domn>"
                + "<Prtry><Cd>" + entry.kind() + "</Cd><Issr>" + Pain001.LEDGER_SCHEME + "</Issr></Prtry></BkTxCd>";
    }

    private String accountId(long number) {
        return element(
                "Id",
                ibans.ibanOf(number)
                        .map(iban -> element("IBAN", MessageWriter.escaped(iban)))
                        .orElseGet(() -> numbered(number)));
    }

    private static String numbered(long number) {
        return "<Othr><Id>" + number + "</Id>" + SCHEME + "</Othr>";
    }

    private String amount(long minorUnits, boolean credit) {
        return "<Amt Ccy=\"" + currency + "\">"
                + withinStandard(decimal(minorUnits)).toPlainString() + "</Amt>"
                + element("CdtDbtInd", credit ? "CRDT" : "DBIT");
    }

    /** The content is XML, so any text in it must have been escaped. */
    private static String element(String name, String content) {
        return "<" + name + ">" + content + "</" + name + ">";
    }

    private BigDecimal decimal(long minorUnits) {
        return BigDecimal.valueOf(minorUnits, scale).abs();
    }

    private static BigDecimal withinStandard(BigDecimal amount) {
        if (amount.scale() <= MAX_DECIMALS && amount.precision() <= MAX_DIGITS) {
            return amount;
        }
        BigDecimal shortest = new BigDecimal(amount.stripTrailingZeros().toPlainString());
        if (shortest.scale() > MAX_DECIMALS || shortest.precision() > MAX_DIGITS) {
            throw new TradeException(
                    TradeException.Reason.WRONG_SCALE,
                    "camt.053 allows 18 digits and 5 decimal places, and this statement has %s. Ask for CSV or JSON"
                            .formatted(amount.toPlainString()));
        }
        return shortest;
    }

    static long change(Entry entry) {
        return entry.amount() + entry.heldAmount();
    }

    private static boolean isCredit(Entry entry) {
        return change(entry) > 0;
    }
}
