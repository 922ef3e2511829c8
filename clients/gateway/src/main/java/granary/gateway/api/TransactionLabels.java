package granary.gateway.api;

import granary.gateway.http.Problem;
import granary.gateway.http.RequestFields;
import granary.protocol.codec.Bytes;
import granary.protocol.transaction.References;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import java.nio.charset.StandardCharsets;
import java.util.Optional;

/** The id, reference and memo that a caller may give to any transaction that the gateway makes. */
record TransactionLabels(Optional<TransactionId> id, String reference, Bytes memo) {
    private static final int MAX_MEMO_BYTES = 1024;

    static TransactionLabels of(RequestFields fields) {
        return new TransactionLabels(fields.optional("id", TransactionId::parse), referenceIn(fields), memoIn(fields));
    }

    boolean areThoseOf(TransactionBody body) {
        return id.orElse(body.id()).equals(body.id()) && reference.equals(body.reference()) && memo.equals(body.memo());
    }

    static String referenceIn(RequestFields fields) {
        return fields.optional("reference", References::require).orElse("");
    }

    static Bytes memoIn(RequestFields fields) {
        String text = fields.optionalText("memo").orElse("");
        if (!StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
            throw Problem.BAD_REQUEST.because("the memo has half of a surrogate pair, which is no character");
        }
        byte[] memo = text.getBytes(StandardCharsets.UTF_8);
        if (memo.length > MAX_MEMO_BYTES) {
            throw Problem.BAD_REQUEST.because("a memo has at most " + MAX_MEMO_BYTES + " bytes");
        }
        return Bytes.wrap(memo);
    }
}
