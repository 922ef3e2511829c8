package granary.cli;

import granary.backoffice.iso20022.MessageSchemas;
import java.io.File;
import java.io.IOException;
import java.io.StringReader;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.transform.stream.StreamSource;
import javax.xml.validation.SchemaFactory;
import javax.xml.xpath.XPathExpressionException;
import javax.xml.xpath.XPathFactory;
import javax.xml.xpath.XPathNodes;
import org.w3c.dom.Document;
import org.xml.sax.InputSource;
import org.xml.sax.SAXException;

/**
 * An ISO 20022 message that has passed the schema of Prowide's model. With {@code -Dgranary.iso20022=FOLDER} it must also pass the
 * standard's own schema in that folder, which the project does not distribute.
 */
record BankMessage(String name, Document document) {
    record Payment(String endToEndId, long to, String amount, String text) {
        Payment(String endToEndId, long to, String amount) {
            this(endToEndId, to, amount, "Wheat");
        }
    }

    static BankMessage of(String xml) {
        try {
            Document document = DocumentBuilderFactory.newDefaultInstance()
                    .newDocumentBuilder()
                    .parse(new InputSource(new StringReader(xml)));
            String name = document.getDocumentElement().getAttribute("xmlns").replaceFirst(".*:", "");
            MessageSchemas.of(name).newValidator().validate(new StreamSource(new StringReader(xml)));
            String official = System.getProperty("granary.iso20022");
            if (official != null) {
                SchemaFactory.newDefaultInstance()
                        .newSchema(new File(official, name + ".xsd"))
                        .newValidator()
                        .validate(new StreamSource(new StringReader(xml)));
            }
            return new BankMessage(name, document);
        } catch (SAXException | IOException | ParserConfigurationException e) {
            throw new AssertionError(xml.substring(0, Math.min(xml.length(), 3000)), e);
        }
    }

    /** A pain.001.001.09 in dollars. */
    static String paying(String messageId, long from, List<Payment> payments) {
        String transfers = payments.stream()
                .map(payment -> """
                    <CdtTrfTxInf><PmtId><EndToEndId>%s</EndToEndId></PmtId><Amt><InstdAmt Ccy="USD">%s</InstdAmt></Amt>
                    <CdtrAcct><Id><Othr><Id>%d</Id></Othr></Id></CdtrAcct><RmtInf><Ustrd>%s</Ustrd></RmtInf></CdtTrfTxInf>
                    """.formatted(payment.endToEndId, payment.amount, payment.to, payment.text))
                .collect(Collectors.joining());
        return """
            <Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09"><CstmrCdtTrfInitn>
            <GrpHdr><MsgId>%s</MsgId><CreDtTm>2020-01-01T00:00:00</CreDtTm><NbOfTxs>%d</NbOfTxs><InitgPty/></GrpHdr>
            <PmtInf><PmtInfId>1</PmtInfId><PmtMtd>TRF</PmtMtd><ReqdExctnDt><Dt>2020-01-01</Dt></ReqdExctnDt><Dbtr/>
            <DbtrAcct><Id><Othr><Id>%d</Id></Othr></Id></DbtrAcct><DbtrAgt><FinInstnId/></DbtrAgt>
            %s</PmtInf></CstmrCdtTrfInitn></Document>
            """.formatted(messageId, payments.size(), from, transfers);
    }

    /** The texts of all that the XPath finds, in order. */
    List<String> all(String path) {
        try {
            var texts = new ArrayList<String>();
            XPathFactory.newDefaultInstance()
                    .newXPath()
                    .evaluateExpression(path, document, XPathNodes.class)
                    .forEach(node -> texts.add(node.getTextContent()));
            return texts;
        } catch (XPathExpressionException e) {
            throw new AssertionError(e);
        }
    }

    /** Of a report: the file's status and any reason, and then each payment's. */
    String statuses() {
        return String.join(" ", all("//GrpSts | //TxSts | //Rsn/Cd"));
    }

    BigDecimal sum(String path) {
        return all(path).stream().map(BigDecimal::new).reduce(BigDecimal.ZERO, BigDecimal::add);
    }
}
