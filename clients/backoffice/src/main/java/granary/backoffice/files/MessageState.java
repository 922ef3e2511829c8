package granary.backoffice.files;

import granary.backoffice.iso20022.MappedList;
import granary.backoffice.iso20022.PaymentStatus;
import granary.backoffice.iso20022.Rejection.Reason;
import granary.backoffice.iso20022.StatusReport;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What has become of a message id, as of a height.
 *
 * @param payments the statuses of its file, in order. A file that version 0.2 paid and no journal had shows none
 */
public record MessageState(String messageId, KeyState state, List<PaymentStatus> payments, long height) {
    /** Whether the id or any payment of its file was cancelled. */
    public boolean showsCancellation() {
        return state == KeyState.CANCELLED
                || payments.stream()
                        .anyMatch(status -> status instanceof PaymentStatus.Rejected rejected
                                && rejected.rejection().code().equals(Reason.ORDER_CANCELLED.code()));
    }

    /** Returns the object that the gateway and the command line both show. */
    public Map<String, Object> toJson() {
        var json = new LinkedHashMap<String, Object>();
        json.put("message_id", messageId);
        json.put("state", state.toString());
        if (!payments.isEmpty()) {
            json.put("status", StatusReport.codeOf(payments));
        }
        json.put("payments", new MappedList<>(payments, MessageState::toJson));
        json.put("height", height);
        return json;
    }

    static Map<String, Object> toJson(PaymentStatus status) {
        var json = new LinkedHashMap<String, Object>();
        json.put("status", status.code());
        status.transaction().ifPresent(key -> {
            json.put("origin", Long.toString(key.origin()));
            json.put("id", key.id().toString());
            json.put("body_hash", key.bodyHash().toString());
        });
        if (status instanceof PaymentStatus.Settled settled) {
            json.put("time", Instant.ofEpochMilli(settled.timeMillis()).toString());
        } else if (status instanceof PaymentStatus.Rejected rejected) {
            json.put("code", rejected.rejection().code());
            json.put("detail", rejected.rejection().detail());
        }
        return json;
    }
}
