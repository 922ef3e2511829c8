package granary.backoffice.iso20022;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.prowidesoftware.swift.model.mx.MxPain00100109;
import granary.backoffice.iso20022.AccountName.Scheme;
import granary.protocol.codec.MalformedException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TimeZone;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class Pain001Test {
    private static final String PAYMENT = """
        <CdtTrfTxInf>
          <PmtId><InstrId>7</InstrId><EndToEndId>TICKET-4471</EndToEndId></PmtId>
          <Amt><InstdAmt Ccy="USD">1250.50</InstdAmt></Amt>
          <CdtrAcct><Id><Othr><Id>10075</Id></Othr></Id></CdtrAcct>
          <RmtInf><Ustrd>Blé,
            lot 9</Ustrd><Strd><CdtrRefInf><Ref>RF18539</Ref></CdtrRefInf></Strd></RmtInf>
        </CdtTrfTxInf>
        """;
    private static final String FILE = """
        <Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09"><CstmrCdtTrfInitn>
        <GrpHdr><MsgId>M1</MsgId><CreDtTm>2027-01-04T09:00:00</CreDtTm><NbOfTxs>1</NbOfTxs><CtrlSum>1250.5</CtrlSum><InitgPty/></GrpHdr>
        <PmtInf><PmtInfId>B1</PmtInfId><PmtMtd>TRF</PmtMtd><ReqdExctnDt><Dt>2027-01-04</Dt></ReqdExctnDt><Dbtr/>
        <DbtrAcct><Id><IBAN>DE02100100100006820101</IBAN></Id></DbtrAcct>
        <DbtrAgt><FinInstnId><BICFI>PRAIUS44</BICFI></FinInstnId></DbtrAgt>
        %s</PmtInf></CstmrCdtTrfInitn></Document>
        """.formatted(PAYMENT);

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void everyVersionSaysTheSame(int version) {
        String xml = FILE.replace("001.001.09", "001.001.%02d".formatted(version));
        xml = version < 8 ? xml.replaceAll("</?Dt>", "") : xml;
        PaymentInitiation file = read(version == 3 ? xml.replace("BICFI", "BIC") : xml);

        assertThat(file.miscount()).isEmpty();
        assertThat(file.transfers())
                .containsExactly(new CreditTransfer(
                        new CreditTransfer.Labels("B1", Optional.of("7"), "TICKET-4471"),
                        new PaymentReference("TICKET-4471", "RF18539 Blé, lot 9"),
                        new AccountName(Scheme.IBAN, "DE02100100100006820101"),
                        new AccountName(Scheme.LEDGER, "10075"),
                        new BigDecimal("1250.50"),
                        "USD",
                        new RequestedDate("2027-01-04", LocalDateTime.of(2027, 1, 4, 0, 0), Optional.empty()),
                        Optional.empty()));
    }

    @Test
    void aFileThatWasOnlyWrittenAgainHasTheSameDigestAndAChangedOneHasNot() {
        var digest = read(FILE).digest();
        String latin = "<?xml version='1.0' encoding='ISO-8859-1'?>" + FILE.replace("09:00:00", "10:00:00");

        assertThat(Pain001.read(latin.getBytes(StandardCharsets.ISO_8859_1)).digest())
                .isEqualTo(digest);
        assertThat(read("\ufeff" + FILE.replace("\n", "\r\n").replace("1250.50", "1250.500"))
                        .digest())
                .isEqualTo(digest);
        for (String part : new String[] {"4471", "10075", "1250", "USD", "0006820101", "lot 9"}) {
            assertThat(read(FILE.replace(part, part + "1")).digest()).as(part).isNotEqualTo(digest);
        }
    }

    @Test
    void aFileFromAnotherWriterWithItsOwnPrefixesSaysTheSame() {
        String rewritten = MxPain00100109.parse(FILE).document();

        assertThat(rewritten).contains(":CdtTrfTxInf>");
        assertThat(read(rewritten)).isEqualTo(read(FILE));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        </InstdAmt>        | </InstdAmt><InstdAmt Ccy='USD'>9</InstdAmt>  | line 8
        <CdtrAcct>         | <Amt/><CdtrAcct>                             | Amt
        RmtInf>            | RmtInfo>                                     | RmtInfo
        1250.50            | 1,250.50                                     | 1,250.50
        1250.50            | 1e3                                          | 1e3
        <Othr><Id>10075    | <IBAN>DE02</IBAN><Othr><Id>10075             | exactly one
        <MsgId>M1          | <MsgId>                                      | MsgId must have 1 to 35
        TICKET-4471        | 123456789012345678901234567890123456         | EndToEndId must have 1 to 35
        <Dt>2027-01-04     | <Dt>2027-02-30                               | 2027-02-30
        pain.001.001.09    | pain.008.001.08                              | pain.001.001.03 to pain.001.001.12
        </Document>        | </Document><Document/>                       | line
        """)
    void whatCouldBeReadInTwoWaysIsNotRead(String sound, String unsound, String complaint) {
        assertRefused(FILE.replace(sound, unsound), complaint);
    }

    @Test
    void nothingThatAFileNamesIsFetched() throws IOException {
        try (var server = ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
            String url = "http://127.0.0.1:" + server.socket().getLocalPort() + "/";
            String hinted = "<Document xmlns:xsi='http://www.w3.org/2001/XMLSchema-instance' xsi:schemaLocation='"
                    + MessageSchemas.NAMESPACE_PREFIX + "pain.001.001.09 " + url + " urn:other " + url + "'";
            String extra = "</PmtInf><SplmtryData><Envlp><x xmlns='urn:other'/></Envlp></SplmtryData>";
            String include = "<xi:include xmlns:xi='http://www.w3.org/2001/XInclude' parse='text' href='" + url + "'/>";

            assertRefused("<!DOCTYPE d [<!ENTITY e SYSTEM '" + url + "'>]>" + FILE.replace("M1", "&e;"), "DOCTYPE");
            assertRefused("<!DOCTYPE d SYSTEM '" + url + "'>" + FILE, "DOCTYPE");
            assertRefused("<!DOCTYPE d [<!ENTITY e 'M1'>]>" + FILE.replace("M1", "&e;"), "DOCTYPE");
            assertRefused(FILE.replace("M1", include), "MsgId");
            assertThat(read(FILE.replace("<Document", hinted).replace("</PmtInf>", extra))
                            .transfers())
                    .hasSize(1);
            assertThat(server.configureBlocking(false)).isSameAs(server);
            assertThat(server.accept()).isNull();
        }
    }

    @Test
    void supplementaryDataIsPassedOverEvenIfItLooksLikeAPayment() {
        String extra = "</PmtInf><SplmtryData><Envlp><PmtInf>" + PAYMENT + "</PmtInf></Envlp></SplmtryData>";

        assertThat(read(FILE.replace("</PmtInf>", extra))).isEqualTo(read(FILE));
    }

    @Test
    void whatIsTooLargeInAnyWayIsRefused() {
        String envelope = "</PmtInf><SplmtryData><Envlp><x xmlns='urn:other'>%s</x></Envlp></SplmtryData>";
        String escaped = PAYMENT.replace("lot 9", "&amp;".repeat(20));

        assertThat(read(FILE.replace(PAYMENT, escaped.repeat(10_000))).transfers())
                .hasSize(10_000);
        assertRefused(FILE + " ".repeat(MessageParser.MAX_HELD_BYTES + (1 << 16)), "16 MiB");
        assertRefused(
                FILE.replace(PAYMENT, PAYMENT.replace("lot 9", "9".repeat(2000)).repeat(8400)), "remittance text");
        assertRefused(FILE.replace("1250.50", "9".repeat(3000)), "too long");
        assertRefused(FILE.replace("</PmtInf>", envelope.formatted("<a/>".repeat(1_000_000))), "too many elements");
        assertRefused(FILE.replace("</PmtInf>", envelope.formatted("<a>".repeat(40) + "</a>".repeat(40))), "deeply");
    }

    @ParameterizedTest
    @CsvSource({
        "<NbOfTxs>1, <NbOfTxs>10, AM18",
        "1250.5<, 1250.51<, AM10",
        "</PmtMtd>, </PmtMtd><NbOfTxs>2</NbOfTxs>, AM18",
        "</PmtMtd>, </PmtMtd><CtrlSum>1</CtrlSum>, AM10"
    })
    void countsAndControlSumsAreChecked(String right, String wrong, String code) {
        assertThat(read(FILE.replace(right, wrong)).miscount().map(Rejection::code))
                .contains(code);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        <BICFI>PRAIUS44</BICFI>                             |                                           | LEDGER
        <Othr><Id>NOTPROVIDED</Id></Othr>                   |                                           | LEDGER
        <BICFI>CHASUS33</BICFI>                             |                                           | FOREIGN
        <ClrSysMmbId><MmbId>021000021</MmbId></ClrSysMmbId> |                                           | FOREIGN
        <BICFI>CHASUS33</BICFI>                             | <SchmeNm><Prtry>GRANARY</Prtry></SchmeNm> | LEDGER
        """)
    void aNumberAtAnotherBankIsNotTakenForOneInTheLedger(String agent, String scheme, Scheme taken) {
        String xml = FILE.replace("<CdtrAcct>", "<CdtrAgt><FinInstnId>" + agent + "</FinInstnId></CdtrAgt><CdtrAcct>")
                .replace("10075</Id>", "10075</Id>" + (scheme == null ? "" : scheme));

        assertThat(read(xml).transfers().getFirst().creditor()).isEqualTo(new AccountName(taken, "10075"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        <BICFI>PRAIUS44</BICFI><Nm>Prairie</Nm>     | true
        <BICFI>PRAIUS44</BICFI><Nm>Prairie Inc</Nm> | true
        <BICFI>PRAIUS44XXX</BICFI>                  | true
        <BICFI>CHASUS33</BICFI><Nm>Prairie</Nm>     | false
        <Nm>Prairie</Nm>                            | false
        <Nm>Chase</Nm>                              | false
        """)
    void aFileIsTheSameWhileItsAgentsShowOneBic(String agent, boolean same) {
        assertThat(between("<BICFI>PRAIUS44</BICFI><Nm>Prairie</Nm>", agent)
                        .digest()
                        .equals(read(FILE).digest()))
                .isEqualTo(same);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        <Nm>First</Nm><PstlAdr><Ctry>US</Ctry></PstlAdr> | <Nm>First</Nm><PstlAdr><Ctry>US</Ctry></PstlAdr> | LEDGER
        <Nm>First</Nm><PstlAdr><Ctry>US</Ctry></PstlAdr> | <Nm>First</Nm><PstlAdr><Ctry>ZA</Ctry></PstlAdr> | FOREIGN
        <BICFI>FNBOUS44</BICFI><Nm>First</Nm>            | <Nm>First</Nm>                                   | FOREIGN
        <BICFI>FNBOUS44</BICFI>                          | <PstlAdr><Ctry>ZA</Ctry></PstlAdr>               | FOREIGN
        <Othr><Id>7</Id><Issr>GB</Issr></Othr>           | <Othr><Id>7</Id><Issr>AU</Issr></Othr>           | FOREIGN
        <Othr><Id>7</Id></Othr>                          | <ClrSysMmbId><MmbId>7</MmbId></ClrSysMmbId>      | FOREIGN
        <BICFI>FNBOUS44</BICFI>                          | <BICFI>FNBOUS44XXX</BICFI>                       | LEDGER
        <BICFI>fnbous44xxx</BICFI>                       | <BICFI>FNBOUS44</BICFI>                          | LEDGER
        <BICFI>FNBOUS44</BICFI>                          | <BICFI>FNBOUS44500</BICFI>                       | FOREIGN
        <BICFI>FNBOUXXX</BICFI>                          | <BICFI>FNBOU</BICFI>                             | FOREIGN
        <LEI>5493001kjtiigc8y1r12</LEI>                  | <LEI>5493001KJTIIGC8Y1R12</LEI>                  | LEDGER
        <BICFI>FNBOUS44</BICFI><Nm>First</Nm>            | <BICFI>FNBOUS44</BICFI><Nm>Second</Nm>           | DOUBTFUL
        <BICFI>FNBOUS44</BICFI><LEI>A</LEI>              | <BICFI>FNBOUS44</BICFI><LEI>B</LEI>              | FOREIGN
        """)
    void agentsAreComparedWholeAndTheirCodesAsTheirStandardsSay(String ours, String theirs, Scheme taken) {
        assertThat(between(ours, theirs).transfers().getFirst().creditor().scheme())
                .isEqualTo(taken);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        </Amt>     | <CdtrAgt><FinInstnId/><BrnchId><Id>9</Id></BrnchId></CdtrAgt>             | FOREIGN
        </Amt>     | <IntrmyAgt1><FinInstnId><BICFI>CHASUS33</BICFI></FinInstnId></IntrmyAgt1> | FOREIGN
        10075</Id> | <SchmeNm><Prtry>BGNR</Prtry></SchmeNm>                                    | FOREIGN
        10075</Id> | <Issr>Chase</Issr>                                                        | FOREIGN
        10075</Id> | <SchmeNm><Cd>BBAN</Cd></SchmeNm>                                          | LEDGER
        """)
    void aBranchAnIntermediaryOrASchemeCanMakeANumberSomebodyElses(String after, String added, Scheme taken) {
        assertThat(read(FILE.replace(after, after + added))
                        .transfers()
                        .getFirst()
                        .creditor())
                .isEqualTo(new AccountName(taken, "10075"));
    }

    @Test
    void theLargestFileIsReadWithoutHoldingItsXmlAndOneMorePaymentIsRefused() {
        var sizes = new ArrayList<Pain001.Size>();
        var xml = new ByteArrayInputStream(
                FILE.replace(PAYMENT, PAYMENT.repeat(100_001)).getBytes(StandardCharsets.UTF_8));

        assertThatThrownBy(() -> Pain001.read(xml, Optional.empty(), sizes::add))
                .hasMessageContaining("100,000 payments");

        assertThat(sizes.getLast().payments()).isGreaterThan(99_900);
        assertThat(sizes).allMatch(size -> size.xmlBytes() < 1 << 16);
    }

    /** B3260. */
    @Test
    void aCurrencyOrAnAmountThatIsFarTooLongIsRefusedWhereItIsRead() {
        assertRefused(FILE.replace("USD", "X".repeat(1400)), "Ccy must be");
        assertRefused(FILE.replace("1250.50", "1".repeat(1400)), "at most 18 digits");
    }

    /** B3260. */
    @Test
    void whatAPaymentLeavesBehindIsCountedUntilTheFileHasBeenRead() {
        String names = IntStream.range(0, 1000)
                .mapToObj(number -> "<%s%d/>".formatted("n".repeat(900), number))
                .collect(Collectors.joining("", "<SplmtryData><Envlp><any>", "</any></Envlp></SplmtryData>"));
        String heavy = PAYMENT.replace("</CdtTrfTxInf>", names + "</CdtTrfTxInf>");

        Pain001.Size nearTheEnd = sizesOf(FILE.replace(PAYMENT, heavy + PAYMENT.repeat(100)))
                .reversed()
                .get(1);
        assertThat(nearTheEnd.keptBytes()).isGreaterThan(3L * names.length());
        assertThat(nearTheEnd.xmlBytes()).isGreaterThan(names.length());
        assertThat(sizesOf(FILE.replace("TICKET-4471", "€".repeat(35)))
                        .getLast()
                        .keptBytes())
                .isGreaterThanOrEqualTo(sizesOf(FILE).getLast().keptBytes() + 70 - 16);
    }

    private static List<Pain001.Size> sizesOf(String xml) {
        var sizes = new ArrayList<Pain001.Size>();
        var _ = Pain001.read(
                new ByteArrayInputStream(xml.getBytes(StandardCharsets.UTF_8)), Optional.empty(), sizes::add);
        return sizes;
    }

    /** B3221 and B3380. */
    @ParameterizedTest
    @CsvSource({
        "UTF-8, UTF-8, false, ISO-8859-1",
        "UTF-8, UTF-8, false, US-ASCII",
        "UTF-8, UTF-8, true, ISO-8859-1",
        "ISO-8859-1, ISO-8859-1, false, ISO-8859-1",
        "UTF-16, UTF-16LE, true, UTF-8"
    })
    void aFileIsReadAsItDeclaresWhateverItIsSentWith(String declared, Charset real, boolean marked, Charset sentIn) {
        assertThat(sent(FILE, declared, real, marked, sentIn).encodingDoubt()).isEmpty();
        assertThat(sent(FILE, declared, real, marked, sentIn).transfers())
                .isEqualTo(read(FILE).transfers());
    }

    /** Its ids would give other payment keys if the header decided, and its references would be garbled if the declaration did. */
    @ParameterizedTest
    @CsvSource({"UTF-8, false, UTF-8", "UTF-8, true, ISO-8859-1", "ISO-8859-1, false, UTF-8"})
    void aFileThatContradictsItsEncodingIsInDoubt(Charset real, boolean marked, Charset sentIn) {
        assertThat(sent(FILE, "ISO-8859-1", real, marked, sentIn).encodingDoubt())
                .hasValueSatisfying(doubt -> assertThat(doubt).contains("declares ISO-8859-1"));
    }

    @ParameterizedTest
    @CsvSource({
        "utf-16, UTF-8, false, UTF-8, encoding that it declares",
        "UTF-8, windows-1252, false, windows-1252, UTF-8"
    })
    void aFileThatIsNotInItsDeclaredEncodingIsRefused(
            String declared, Charset real, boolean marked, Charset sentIn, String words) {
        assertThatThrownBy(() -> sent(FILE, declared, real, marked, sentIn))
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining(words);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void plainAsciiIsInNoDoubt(boolean marked) {
        String ascii = FILE.replaceAll("[^\\p{ASCII}]", "u");

        assertThat(sent(ascii, "ISO-8859-1", StandardCharsets.UTF_8, marked, StandardCharsets.UTF_8))
                .returns(Optional.empty(), PaymentInitiation::encodingDoubt)
                .returns(read(ascii).transfers(), PaymentInitiation::transfers);
    }

    private static PaymentInitiation sent(String file, String declared, Charset real, boolean marked, Charset sentIn) {
        String xml = (marked ? "\ufeff" : "") + "<?xml version='1.0' encoding='%s'?>".formatted(declared) + file;
        return Pain001.read(new ByteArrayInputStream(xml.getBytes(real)), Optional.of(sentIn), _ -> {});
    }

    @Test
    void aFileThatAnnouncesTooManyPaymentsIsNotReadFurther() {
        assertRefused(FILE.replace("<NbOfTxs>1", "<NbOfTxs>100001").replace(PAYMENT, "<<"), "NbOfTxs is 100001");
    }

    @Test
    void anotherSpellingOfAnAccountMakesNoOtherFile() {
        PaymentInitiation printed = read(FILE.replace("DE02100100100006820101", "de02 1001 0010 0006 8201 01"));

        assertThat(printed.transfers()).isEqualTo(read(FILE).transfers());
        assertThat(read(FILE.replace("10075", "0010075")).digest())
                .isEqualTo(read(FILE).digest());
    }

    /** Version 0.2.0 gave these digests. */
    @Test
    void theDigestsInOldJournalsAreStillComputed() {
        assertThat(between("<BICFI>PRAIUS44</BICFI><Nm>Prairie</Nm>", "<Nm>Prairie</Nm>")
                        .oldDigest())
                .hasToString("095f286f7396b58bbe55c007e68f64c3667a4bd0c6c2b5c848d04049da36f693");
        assertThat(between("<BICFI>PRAIUS44</BICFI>", "<BICFI>PRAIUS44XXX</BICFI>")
                        .oldDigest())
                .hasToString("ed923febd4652bf2767ad9e2e8eabdbcd837270a5557564f02f53b57849ac637");
    }

    private static PaymentInitiation between(String debtorsAgent, String creditorsAgent) {
        return read(FILE.replace("<BICFI>PRAIUS44</BICFI>", debtorsAgent)
                .replace("<CdtrAcct>", "<CdtrAgt><FinInstnId>" + creditorsAgent + "</FinInstnId></CdtrAgt><CdtrAcct>"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        <ClrSysMmbId><ClrSysId><Cd>%s</Cd></ClrSysId><MmbId>082001</MmbId></ClrSysMmbId> | GBDSC    | AUBSB
        <BICFI>%s</BICFI>                                                                | NOTAVAIL | NOTAVAIL
        """)
    void aBankWithAnEqualCodeAndAnotherNameIsAnotherBank(String code, String ours, String theirs) {
        String agent =
                "<CdtrAgt><FinInstnId>" + code.formatted(theirs) + "<Nm>Another bank</Nm></FinInstnId></CdtrAgt>";
        String local = FILE.replace("<BICFI>PRAIUS44</BICFI>", code.formatted(ours) + "<Nm>Our bank</Nm>");
        PaymentInitiation file = read(local.replace("<CdtrAcct>", agent + "<CdtrAcct>"));

        assertThat(file.transfers().getFirst().creditor()).isEqualTo(new AccountName(Scheme.FOREIGN, "10075"));
        assertThat(file.digest()).isNotEqualTo(read(local).digest());
    }

    @ParameterizedTest
    @CsvSource({"GBDSC, LEDGER", "AUBSB, FOREIGN"})
    void aClearingNumberIsOurBanksOnlyInTheSameSystem(String system, Scheme scheme) {
        String code = "<ClrSysMmbId><ClrSysId><Cd>%s</Cd></ClrSysId><MmbId>082001</MmbId></ClrSysMmbId>";
        String agent = "<CdtrAgt><FinInstnId>" + code.formatted(system) + "</FinInstnId></CdtrAgt>";
        String xml = FILE.replace("<BICFI>PRAIUS44</BICFI>", code.formatted("GBDSC"))
                .replace("<CdtrAcct>", agent + "<CdtrAcct>");

        assertThat(read(xml).transfers().getFirst().creditor()).isEqualTo(new AccountName(scheme, "10075"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        >TRF<                                   | >CHK<                                                               | cheques
        </Amt>                                  | </Amt><ChqInstr/>                                                   | cheques
        </DbtrAgt>                              | </DbtrAgt><InstrForDbtrAgt>Call</InstrForDbtrAgt>                   | InstrForDbtrAgt
        </CdtrAcct>                             | </CdtrAcct><InstrForDbtrAgt>Call</InstrForDbtrAgt>                  | InstrForDbtrAgt
        <InstdAmt Ccy="USD">1250.50</InstdAmt>  | <EqvtAmt><Amt Ccy="USD">1</Amt><CcyOfTrf>EUR</CcyOfTrf></EqvtAmt>   | converts
        """)
    void whatTheLedgerCannotDoIsNoticedInABlockAndInAPayment(String plain, String asked, String reason) {
        assertThat(read(FILE.replace(plain, asked)).transfers().getFirst().unsupported())
                .hasValueSatisfying(given -> assertThat(given).contains(reason));
    }

    private static void assertRefused(String xml, String complaint) {
        assertThatThrownBy(() -> read(xml))
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining(complaint);
    }

    /** The standard's type for it is Max10KBinary. */
    @Test
    void aMandatesSignatureMayBeLongerThanAnyText() {
        String mandate = "</Amt><MndtRltdInf><ElctrncSgntr>%s</ElctrncSgntr></MndtRltdInf>";
        String file = FILE.replace("001.001.09", "001.001.11");

        assertThat(read(file.replace("</Amt>", mandate.formatted("AAAA"))).transfers())
                .hasSize(1);
        assertThat(read(file.replace("</Amt>", mandate.formatted("AAAA".repeat(1000))))
                        .transfers())
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({
        "2027-01-04T09:00:00, 2027-01-04T09:00",
        "2027-01-04T09:00:00.1234567890, 2027-01-04T09:00:00.123456789",
        "2027-01-04T24:00:00, 2027-01-05T00:00"
    })
    void everyTimeThatTheSchemaAllowsIsRead(String time, LocalDateTime meant) {
        String file = FILE.replace("<Dt>2027-01-04</Dt>", "<DtTm>%s</DtTm>");

        assertThat(read(file.formatted(time)).transfers().getFirst().date().local())
                .isEqualTo(meant);
        assertThat(read(file.formatted(time + "Z")).transfers()).hasSize(1);
        assertRefused(file.formatted(time.replace("01-04", "02-30")), "dateTime");
    }

    /** On that night Berlin's clocks show 02:30 at 00:30 UTC, and 02:15 three quarters of an hour later. */
    @Test
    void aTimeWithAZoneIsAnInstant() {
        TimeZone own = TimeZone.getDefault();
        TimeZone.setDefault(TimeZone.getTimeZone("Europe/Berlin"));
        try {
            RequestedDate due = dated("<DtTm>2027-10-31T01:15:00Z</DtTm>")
                    .transfers()
                    .getFirst()
                    .date();

            assertThat(due.hasComeBy(Instant.parse("2027-10-31T00:30:00Z").toEpochMilli()))
                    .isFalse();
            assertThat(due.hasComeBy(Instant.parse("2027-10-31T01:15:00Z").toEpochMilli()))
                    .isTrue();
        } finally {
            TimeZone.setDefault(own);
        }
    }

    @Test
    void aDateCountsInAFilesMeaningAndItsSpellingDoesNot() {
        assertThat(dated("<Dt>2027-01-04-06:00</Dt>").meaning())
                .isEqualTo(dated("<DtTm>2027-01-04T06:00:00.000Z</DtTm>").meaning())
                .isNotEqualTo(dated("<Dt>2027-02-04-06:00</Dt>").meaning());
    }

    /** Files that have been paid have their keys from it. */
    @Test
    void theDigestIsWhatItAlwaysWas() {
        String giro = FILE.replace("<IBAN>DE02100100100006820101</IBAN>", "<Othr><Id>07</Id><Issr>Giro</Issr></Othr>");

        assertThat(read(giro.replace("B1<", "B1 <")).digest())
                .hasToString("d2d4fee2faa0ff911e2e46e062cc2a3a2f6022185d5898b84999dafc12bced3a");
    }

    @Test
    void aReportGivesIdsBackAsTheyWereSent() {
        PaymentInitiation file = read(FILE.replaceAll("</(Msg|PmtInf|Instr|EndToEnd)Id>", "  $0"));

        assertThat(file.meaning()).isEqualTo(read(FILE).meaning());
        assertThat(file.messageId()).isEqualTo("M1");
        assertThat(Pain002.write(StatusReport.of(file, List.of(new PaymentStatus.Pending()), 0), 0))
                .contains(">M1  <", ">B1  <", ">7  <", ">TICKET-4471  <");
    }

    private static PaymentInitiation dated(String date) {
        return read(FILE.replace("<Dt>2027-01-04</Dt>", date));
    }

    @Test
    void noTypeOfTheSendersChoosingEscapesTheSchema() {
        String anyType = " xmlns:xsi=\"http://www.w3.org/2001/XMLSchema-instance\""
                + " xmlns:xs=\"http://www.w3.org/2001/XMLSchema\" xsi:type=\"xs:anyType\" ";
        String misspelt = FILE.replace("</Amt>", "</Amt><Misspelt/>");

        assertRefused(
                misspelt.replace("<Document ", "<Other" + anyType).replace("</Document>", "</Other>"), "its root");
        assertRefused(misspelt.replace("<Document ", "<Document" + anyType), "not validly derived");
        assertRefused(misspelt.replace("<CdtTrfTxInf>", "<CdtTrfTxInf" + anyType + ">"), "not validly derived");
    }

    @Test
    void aLongAttributeIsRefusedBeforeTheValidatorSplitsIt() {
        String located = "<Document xmlns:xsi=\"http://www.w3.org/2001/XMLSchema-instance\" xsi:schemaLocation=\"%s\" ";

        assertThat(read(FILE.replace("<Document ", located.formatted("a b"))).transfers())
                .hasSize(1);
        assertRefused(FILE.replace("<Document ", located.formatted("a ".repeat(100_000))), "attributes are too long");
    }

    @Test
    void theRootsNamespacesAreKnownToTheValidator() {
        String typed = "<GrpHdr xmlns:xsi=\"http://www.w3.org/2001/XMLSchema-instance\" xsi:type=\"GroupHeader85\"%s>";
        String again = " xmlns=\"urn:iso:std:iso:20022:tech:xsd:pain.001.001.09\"";

        assertThat(read(FILE.replace("<GrpHdr>", typed.formatted(again))).transfers())
                .hasSize(1);
        assertThat(read(FILE.replace("<GrpHdr>", typed.formatted(""))).transfers())
                .hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<a%d/>",
                "<a b%d=''/>",
                "<a xmlns:p%d='u'/>",
                "<a xmlns:p='u%d'/>",
                "<?p%d?>",
                "<a xsi:type='xs:QName'>n%d</a>"
            })
    void aFloodOfNamesIsRefusedBeforeTheParserHasKeptThemAll(String named) {
        String flood = IntStream.range(0, 20_000).mapToObj(named::formatted).collect(Collectors.joining());

        assertThat(read(supplemented(named.formatted(0).repeat(20_000))).transfers())
                .hasSize(1);
        assertRefused(supplemented(flood), "too many different names");
    }

    /** A validator that kept these references would complain at the end that they lead nowhere. */
    @Test
    void theValidatorKeepsNoListOfReferences() {
        String references = "<a xsi:type='xs:IDREFS'>b c</a>";

        assertThat(read(supplemented(references)).transfers()).hasSize(1);
    }

    private static String supplemented(String anything) {
        String any =
                "<any xmlns:xsi='http://www.w3.org/2001/XMLSchema-instance' xmlns:xs='http://www.w3.org/2001/XMLSchema'>%s</any>"
                        .formatted(anything);
        return FILE.replace("</PmtInf>", "</PmtInf><SplmtryData><Envlp>" + any + "</Envlp></SplmtryData>");
    }

    private static PaymentInitiation read(String xml) {
        return Pain001.read(xml.getBytes(StandardCharsets.UTF_8));
    }
}
