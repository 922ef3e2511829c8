package granary.backoffice.iso20022;

import com.prowidesoftware.swift.model.mx.dic.AccountIdentification4Choice;
import com.prowidesoftware.swift.model.mx.dic.AccountSchemeName1Choice;
import com.prowidesoftware.swift.model.mx.dic.AccountStatement9;
import com.prowidesoftware.swift.model.mx.dic.ActiveOrHistoricCurrencyAndAmount;
import com.prowidesoftware.swift.model.mx.dic.BalanceType10Choice;
import com.prowidesoftware.swift.model.mx.dic.BalanceType13;
import com.prowidesoftware.swift.model.mx.dic.BankToCustomerStatementV08;
import com.prowidesoftware.swift.model.mx.dic.BankTransactionCodeStructure4;
import com.prowidesoftware.swift.model.mx.dic.BankTransactionCodeStructure5;
import com.prowidesoftware.swift.model.mx.dic.BankTransactionCodeStructure6;
import com.prowidesoftware.swift.model.mx.dic.BranchAndFinancialInstitutionIdentification6;
import com.prowidesoftware.swift.model.mx.dic.CashAccount38;
import com.prowidesoftware.swift.model.mx.dic.CashAccount39;
import com.prowidesoftware.swift.model.mx.dic.CashBalance8;
import com.prowidesoftware.swift.model.mx.dic.CreditDebitCode;
import com.prowidesoftware.swift.model.mx.dic.DateAndDateTime2Choice;
import com.prowidesoftware.swift.model.mx.dic.DateTimePeriod1;
import com.prowidesoftware.swift.model.mx.dic.EntryDetails9;
import com.prowidesoftware.swift.model.mx.dic.EntryStatus1Choice;
import com.prowidesoftware.swift.model.mx.dic.EntryTransaction10;
import com.prowidesoftware.swift.model.mx.dic.FinancialIdentificationSchemeName1Choice;
import com.prowidesoftware.swift.model.mx.dic.FinancialInstitutionIdentification18;
import com.prowidesoftware.swift.model.mx.dic.GenericAccountIdentification1;
import com.prowidesoftware.swift.model.mx.dic.GenericFinancialIdentification1;
import com.prowidesoftware.swift.model.mx.dic.GroupHeader81;
import com.prowidesoftware.swift.model.mx.dic.NumberAndSumOfTransactions1;
import com.prowidesoftware.swift.model.mx.dic.NumberAndSumOfTransactions4;
import com.prowidesoftware.swift.model.mx.dic.ProprietaryBankTransactionCodeStructure1;
import com.prowidesoftware.swift.model.mx.dic.RemittanceInformation16;
import com.prowidesoftware.swift.model.mx.dic.ReportEntry10;
import com.prowidesoftware.swift.model.mx.dic.TotalTransactions6;
import com.prowidesoftware.swift.model.mx.dic.TransactionDates3;
import com.prowidesoftware.swift.model.mx.dic.TransactionParties6;
import com.prowidesoftware.swift.model.mx.dic.TransactionReferences6;
import granary.client.trade.TradeException;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.genesis.Genesis;
import granary.protocol.state.Entry;
import granary.protocol.statement.AccountStatement;
import java.math.BigDecimal;
import java.util.AbstractList;
import java.util.List;

/**
 * Writes a verified statement as an ISO 20022 {@code camt.053} (bank-to-customer statement), version 08. The booked
 * balance includes what is held, so placing or releasing a hold books nothing, and posting one is a debit.
 */
public final class Camt053 {
    private static final int MAX_DIGITS = 18;
    private static final int MAX_DECIMALS = 5;
    private static final MessageWriter<BankToCustomerStatementV08> WRITER =
            new MessageWriter<>(BankToCustomerStatementV08.class, "BkToCstmrStmt");

    private final AccountStatement statement;
    private final IbanTable ibans;
    private final String currency;

    private Camt053(AccountStatement statement, IbanTable ibans) {
        this.statement = statement;
        this.ibans = ibans;
        currency = CurrencyCodes.of(statement.assetId());
    }

    /** Throws a {@link TradeException} if an amount has more digits than the standard allows, since nothing is rounded. */
    public static XmlDocument of(AccountStatement statement, Genesis genesis, IbanTable ibans, long nowMillis) {
        String id = MessageWriter.idOf(new LayoutWriter()
                .put(genesis.network())
                .i64(statement.number())
                .i64(statement.fromMillis())
                .i64(statement.toMillis()));
        return WRITER.document(
                "camt.053.001.08",
                new BankToCustomerStatementV08()
                        .setGrpHdr(new GroupHeader81().setMsgId(id).setCreDtTm(MessageWriter.time(nowMillis)))
                        .addStmt(new Camt053(statement, ibans)
                                .body(genesis)
                                .setId(id)
                                .setCreDtTm(MessageWriter.time(nowMillis))));
    }

    private AccountStatement9 body(Genesis genesis) {
        // The standard's period includes its last moment.
        long lastMillis = Math.max(statement.fromMillis(), statement.toMillis() - 1);
        AccountStatement.Position opening = statement.opening();
        AccountStatement.Position closing = statement.closing();
        List<Entry> booked =
                statement.entries().stream().filter(entry -> change(entry) != 0).toList();
        booked.forEach(entry -> withinStandard(decimal(change(entry))));
        return new LazyEntries(booked)
                .setFrToDt(new DateTimePeriod1()
                        .setFrDtTm(MessageWriter.time(statement.fromMillis()))
                        .setToDtTm(MessageWriter.time(lastMillis)))
                .setAcct(new CashAccount39()
                        .setId(account(statement.number()))
                        .setCcy(currency)
                        .setNm(statement.assetId() + " account " + statement.number())
                        .setSvcr(servicer(genesis)))
                .addBal(balance("OPBD", opening.balance() + opening.held(), statement.fromMillis()))
                .addBal(balance("CLBD", closing.balance() + closing.held(), lastMillis))
                .addBal(balance("CLAV", closing.balance(), lastMillis))
                .setTxsSummry(new TotalTransactions6()
                        .setTtlNtries(new NumberAndSumOfTransactions4()
                                .setNbOfNtries(Integer.toString(booked.size()))
                                .setSum(sum(booked)))
                        .setTtlCdtNtries(total(booked, CreditDebitCode.CRDT))
                        .setTtlDbtNtries(total(booked, CreditDebitCode.DBIT)));
    }

    /** Makes each entry's elements only when they are written, since they are many times the entry's size. */
    private final class LazyEntries extends AccountStatement9 {
        LazyEntries(List<Entry> booked) {
            ntry = new AbstractList<>() {
                @Override
                public ReportEntry10 get(int index) {
                    return entry(booked.get(index));
                }

                @Override
                public int size() {
                    return booked.size();
                }
            };
        }
    }

    private CashBalance8 balance(String type, long minorUnits, long millis) {
        return new CashBalance8()
                .setTp(new BalanceType13().setCdOrPrtry(new BalanceType10Choice().setCd(type)))
                .setAmt(amount(minorUnits))
                .setCdtDbtInd(CreditDebitCode.CRDT)
                .setDt(day(millis));
    }

    /** The standard also allows a time here, which some importers cannot read. */
    private static DateAndDateTime2Choice day(long millis) {
        return new DateAndDateTime2Choice().setDt(MessageWriter.time(millis).toLocalDate());
    }

    /** The account's member stands for its bank. */
    private BranchAndFinancialInstitutionIdentification6 servicer(Genesis genesis) {
        int member = statement.account().member();
        return new BranchAndFinancialInstitutionIdentification6()
                .setFinInstnId(new FinancialInstitutionIdentification18()
                        .setNm(genesis.members().get(member).name())
                        .setOthr(new GenericFinancialIdentification1()
                                .setId(Integer.toString(member))
                                .setSchmeNm(new FinancialIdentificationSchemeName1Choice()
                                        .setPrtry(Pain001.LEDGER_SCHEME))));
    }

    private NumberAndSumOfTransactions1 total(List<Entry> booked, CreditDebitCode side) {
        List<Entry> entries =
                booked.stream().filter(entry -> side(entry) == side).toList();
        return new NumberAndSumOfTransactions1()
                .setNbOfNtries(Integer.toString(entries.size()))
                .setSum(sum(entries));
    }

    /** Adds up the amounts without their signs. */
    private BigDecimal sum(List<Entry> entries) {
        return withinStandard(
                entries.stream().map(entry -> decimal(change(entry))).reduce(decimal(0), BigDecimal::add));
    }

    private ReportEntry10 entry(Entry entry) {
        return new ReportEntry10()
                .setNtryRef(Long.toString(entry.sequence()))
                .setAmt(amount(change(entry)))
                .setCdtDbtInd(side(entry))
                .setSts(new EntryStatus1Choice().setCd("BOOK"))
                .setBookgDt(day(entry.timeMillis()))
                .setValDt(day(entry.timeMillis()))
                // Importers drop an entry whose AcctSvcrRef they have seen. A transaction can make several entries, so
                // its id would not do.
                .setAcctSvcrRef(entry.member() + "-" + entry.sequence())
                .setBkTxCd(transactionCode(entry))
                .addNtryDtls(new EntryDetails9().addTxDtls(details(entry)));
    }

    private EntryTransaction10 details(Entry entry) {
        var reference = PaymentReference.inLedger(entry.reference());
        var counterparty = new CashAccount38().setId(account(entry.counterparty()));
        var details = new EntryTransaction10()
                .setRefs(new TransactionReferences6()
                        .setAcctSvcrRef(MessageWriter.servicerReference(entry.transaction()))
                        .setEndToEndId(reference.endToEndId()))
                .setAmt(amount(change(entry)))
                .setCdtDbtInd(side(entry))
                .setRltdDts(new TransactionDates3().setAccptncDtTm(MessageWriter.time(entry.timeMillis())))
                .setRltdPties(
                        side(entry) == CreditDebitCode.CRDT
                                ? new TransactionParties6().setDbtrAcct(counterparty)
                                : new TransactionParties6().setCdtrAcct(counterparty));
        return reference.remittance().isEmpty()
                ? details
                : details.setRmtInf(new RemittanceInformation16().addUstrd(reference.remittance()));
    }

    /**
     * Codes a transfer as a book transfer, issued or received, and an issue or a redemption as a miscellaneous credit
     * or debit.
     */
    private static BankTransactionCodeStructure4 transactionCode(Entry entry) {
        boolean credit = side(entry) == CreditDebitCode.CRDT;
        var family = entry.kind() == Entry.Kind.ISSUE || entry.kind() == Entry.Kind.REDEEM
                ? new BankTransactionCodeStructure6()
                        .setCd(credit ? "MCOP" : "MDOP")
                        .setSubFmlyCd("OTHR")
                : new BankTransactionCodeStructure6()
                        .setCd(credit ? "RCDT" : "ICDT")
                        .setSubFmlyCd("BOOK");
        return new BankTransactionCodeStructure4()
                .setDomn(new BankTransactionCodeStructure5().setCd("PMNT").setFmly(family))
                .setPrtry(new ProprietaryBankTransactionCodeStructure1()
                        .setCd(entry.kind().toString())
                        .setIssr(Pain001.LEDGER_SCHEME));
    }

    private AccountIdentification4Choice account(long number) {
        return ibans.ibanOf(number)
                .map(new AccountIdentification4Choice()::setIBAN)
                .orElseGet(() -> new AccountIdentification4Choice()
                        .setOthr(new GenericAccountIdentification1()
                                .setId(Long.toString(number))
                                .setSchmeNm(new AccountSchemeName1Choice().setPrtry(Pain001.LEDGER_SCHEME))));
    }

    private ActiveOrHistoricCurrencyAndAmount amount(long minorUnits) {
        return new ActiveOrHistoricCurrencyAndAmount().setCcy(currency).setValue(withinStandard(decimal(minorUnits)));
    }

    private BigDecimal decimal(long minorUnits) {
        return BigDecimal.valueOf(minorUnits, statement.scale()).abs();
    }

    private static BigDecimal withinStandard(BigDecimal amount) {
        BigDecimal shortest = new BigDecimal(amount.stripTrailingZeros().toPlainString());
        if (shortest.scale() > MAX_DECIMALS || shortest.precision() > MAX_DIGITS) {
            throw new TradeException(
                    TradeException.Reason.WRONG_SCALE,
                    "camt.053 allows 18 digits and 5 decimal places, and this statement has %s. Ask for CSV or JSON"
                            .formatted(amount.toPlainString()));
        }
        return amount.scale() > MAX_DECIMALS || amount.precision() > MAX_DIGITS ? shortest : amount;
    }

    private static long change(Entry entry) {
        return entry.amount() + entry.heldAmount();
    }

    private static CreditDebitCode side(Entry entry) {
        return change(entry) > 0 ? CreditDebitCode.CRDT : CreditDebitCode.DBIT;
    }
}
