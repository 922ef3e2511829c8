package granary.backoffice.iso20022;

import granary.backoffice.iso20022.Pain001.BlockTerms;
import granary.backoffice.iso20022.Pain001.Size;
import granary.backoffice.iso20022.Rejection.Reason;
import granary.protocol.codec.MalformedException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes the payments of a {@code pain.001} from the parser one at a time, so that the file's XML is never held whole. */
final class PaymentCollector implements MessageParser.Parts {
    private static final int BLOCK_DEPTH = 2;
    private static final String TOO_MANY = "a payment file has at most 100,000 payments";

    private final Consumer<Size> room;
    private final List<CreditTransfer> transfers = new ArrayList<>();
    private final OldDigest oldDigest = new OldDigest();
    private Optional<Rejection> miscountedBlock = Optional.empty();
    private @Nullable BlockTerms terms;
    private int blockStart;
    private long keptBytes;
    private long textChars;

    PaymentCollector(Consumer<Size> room) {
        this.room = room;
    }

    @Override
    public boolean take(int depth, ParsedElement element, List<ParsedElement> siblings) {
        if (depth == BLOCK_DEPTH + 1 && element.name().equals("CdtTrfTxInf")) {
            addPayment(element, siblings);
            return true;
        } else if (depth == BLOCK_DEPTH && element.name().equals("PmtInf")) {
            endBlock(element);
            return true;
        } else if (depth == BLOCK_DEPTH && element.name().equals("GrpHdr")) {
            element.text("NbOfTxs")
                    .filter(count -> count.matches("[0-9]{1,15}"))
                    .ifPresent(count -> MalformedException.require(
                            Long.parseLong(count) <= Pain001.MAX_TRANSFERS, TOO_MANY + ", and NbOfTxs is " + count));
        }
        return false;
    }

    @Override
    public void onRead(long totalBytes, int mostHeldBytes, long nameBytes) {
        Pain001.requireLength(totalBytes);
        room.accept(new Size(transfers.size(), keptBytes + nameBytes, mostHeldBytes));
    }

    PaymentInitiation finish(MessageParser.Parsed parsed) {
        room.accept(new Size(transfers.size(), keptBytes, 0));
        ParsedElement message = parsed.document().get("CstmrCdtTrfInitn");
        return new PaymentInitiation(
                parsed.name(),
                Pain001.label(message, "GrpHdr/MsgId"),
                List.copyOf(transfers),
                miscount("the group header", message.get("GrpHdr"), transfers).or(() -> miscountedBlock),
                parsed.encodingDoubt(),
                PaymentInitiation.digestOf(transfers),
                oldDigest.finish());
    }

    private void addPayment(ParsedElement payment, List<ParsedElement> blockSoFar) {
        MalformedException.require(transfers.size() < Pain001.MAX_TRANSFERS, TOO_MANY);
        if (terms == null) {
            var block = new ParsedElement("PmtInf", "", "", blockSoFar);
            terms = Pain001.terms(block);
            keptBytes += HeapSizes.of(terms);
            oldDigest.beginBlock(block);
        }
        CreditTransfer transfer = Pain001.transfer(terms, payment);
        textChars += transfer.reference().remittance().length();
        MalformedException.require(
                textChars <= Pain001.MAX_TEXT_CHARS, "a payment file has at most 16 MiB of remittance text");
        keptBytes += HeapSizes.of(transfer);
        transfers.add(transfer);
        oldDigest.add(payment, transfer);
    }

    private void endBlock(ParsedElement block) {
        List<CreditTransfer> payments = transfers.subList(blockStart, transfers.size());
        miscountedBlock =
                miscountedBlock.or(() -> miscount("PmtInf " + Pain001.id(block, "PmtInfId"), block, payments));
        textChars += terms == null ? 0 : terms.date().written().length();
        blockStart = transfers.size();
        terms = null;
    }

    private static Optional<Rejection> miscount(String place, ParsedElement header, List<CreditTransfer> payments) {
        BigDecimal sum = payments.stream().map(CreditTransfer::amount).reduce(BigDecimal.ZERO, BigDecimal::add);
        return header.text("NbOfTxs")
                .filter(count -> !count.matches("0*" + payments.size()))
                .map(_ -> Reason.INVALID_NUMBER_OF_TRANSACTIONS.because(
                        "NbOfTxs of %s should be %d".formatted(place, payments.size())))
                .or(() -> header.text("CtrlSum")
                        .filter(given -> new BigDecimal(given).compareTo(sum) != 0)
                        .map(_ -> Reason.INVALID_CONTROL_SUM.because(
                                "CtrlSum of %s should be %s".formatted(place, sum.toPlainString()))));
    }
}
