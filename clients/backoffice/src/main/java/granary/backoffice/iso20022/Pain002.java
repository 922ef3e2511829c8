package granary.backoffice.iso20022;

import com.prowidesoftware.swift.model.mx.dic.CustomerPaymentStatusReportV10;
import com.prowidesoftware.swift.model.mx.dic.GroupHeader86;
import com.prowidesoftware.swift.model.mx.dic.OriginalGroupHeader17;
import com.prowidesoftware.swift.model.mx.dic.OriginalPaymentInstruction32;
import com.prowidesoftware.swift.model.mx.dic.PartyIdentification135;
import com.prowidesoftware.swift.model.mx.dic.PaymentTransaction105;
import com.prowidesoftware.swift.model.mx.dic.StatusReason6Choice;
import com.prowidesoftware.swift.model.mx.dic.StatusReasonInformation12;
import granary.protocol.codec.LayoutWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Writes an ISO 20022 {@code pain.002} (customer payment status report). It uses only elements that versions 03 and 10
 * have in common.
 */
public final class Pain002 {
    /** A line of explanation has at most 105 characters. Some validators count an emoji in an id twice, hence the margin. */
    private static final Pattern LINE = Pattern.compile("(?s)\\S.{0,69}(?=\\s|$)|\\S{1,70}");

    private static final MessageWriter<CustomerPaymentStatusReportV10> WRITER =
            new MessageWriter<>(CustomerPaymentStatusReportV10.class, "CstmrPmtStsRpt");

    /** The model has no setters for its lists. */
    private static final class Message extends CustomerPaymentStatusReportV10 {
        Message(List<OriginalPaymentInstruction32> blocks) {
            orgnlPmtInfAndSts = blocks;
        }
    }

    private static final class Block extends OriginalPaymentInstruction32 {
        Block(List<PaymentTransaction105> payments) {
            txInfAndSts = payments;
        }
    }

    private Pain002() {}

    public static String write(StatusReport report, long nowMillis) {
        return of(report, nowMillis).text();
    }

    /** A file of version 03 is answered in version 03, and any later one in version 10. */
    public static XmlDocument of(StatusReport report, long nowMillis) {
        PaymentInitiation file = report.file();
        var group = new OriginalGroupHeader17()
                .setOrgnlMsgId(file.sentMessageId())
                .setOrgnlMsgNmId(file.messageName())
                .setOrgnlNbOfTxs(Integer.toString(file.transfers().size()))
                .setGrpSts(report.code());
        report.rejection().map(Pain002::reason).ifPresent(group::addStsRsnInf);
        Map<String, List<Integer>> blocks = IntStream.range(0, report.statuses().size())
                .boxed()
                .collect(Collectors.groupingBy(
                        place -> file.transfers().get(place).labels().blockId(),
                        LinkedHashMap::new,
                        Collectors.toList()));
        var message = new Message(new MappedList<>(
                        List.copyOf(blocks.entrySet()), block -> block(block.getKey(), block.getValue(), report)))
                .setGrpHdr(new GroupHeader86()
                        .setMsgId(idOf(report))
                        .setCreDtTm(MessageWriter.time(nowMillis))
                        .setInitgPty(new PartyIdentification135().setNm("Granary Ledger")))
                .setOrgnlGrpInfAndSts(group);
        return WRITER.document(file.messageName().endsWith(".03") ? "pain.002.001.03" : "pain.002.001.10", message);
    }

    /** Importers drop a report whose id they have seen, so the id changes exactly when a status does. */
    private static String idOf(StatusReport report) {
        LayoutWriter content = new LayoutWriter()
                .text(report.file().messageId())
                .put(report.file().digest());
        report.rejection()
                .ifPresent(rejection -> content.put(rejection).put(report.file().meaning()));
        report.statuses().forEach(status -> content.text(status.code()));
        return MessageWriter.idOf(content);
    }

    private static OriginalPaymentInstruction32 block(String blockId, List<Integer> places, StatusReport report) {
        return new Block(new MappedList<>(
                        places,
                        place -> payment(
                                report.file().transfers().get(place),
                                report.statuses().get(place))))
                .setOrgnlPmtInfId(blockId)
                .setPmtInfSts(StatusReport.codeOf(new MappedList<>(places, report.statuses()::get)));
    }

    private static PaymentTransaction105 payment(CreditTransfer transfer, PaymentStatus status) {
        var payment = new PaymentTransaction105()
                .setOrgnlEndToEndId(transfer.labels().endToEndId())
                .setTxSts(status.code());
        transfer.labels().instructionId().ifPresent(payment::setOrgnlInstrId);
        status.transaction().map(MessageWriter::servicerReference).ifPresent(payment::setAcctSvcrRef);
        if (status instanceof PaymentStatus.Settled settled) {
            payment.setAccptncDtTm(MessageWriter.time(settled.timeMillis()));
        }
        if (status instanceof PaymentStatus.Rejected rejected) {
            payment.addStsRsnInf(reason(rejected.rejection()));
        } else if (status instanceof PaymentStatus.Unacceptable forecast) {
            payment.addStsRsnInf(
                    reason(forecast.rejection()).addAddtlInf("it has not been rejected, so the file may still pay it"));
        } else if (transfer.reference().isCutInLedger()) {
            payment.addStsRsnInf(new StatusReasonInformation12()
                    .addAddtlInf("the remittance text is cut: with the EndToEndId it may have 140 bytes"));
        }
        return payment;
    }

    private static StatusReasonInformation12 reason(Rejection rejection) {
        var reason = new StatusReasonInformation12().setRsn(new StatusReason6Choice().setCd(rejection.code()));
        LINE.matcher(rejection.detail())
                .results()
                .forEach(line -> reason.addAddtlInf(line.group().strip()));
        return reason;
    }
}
