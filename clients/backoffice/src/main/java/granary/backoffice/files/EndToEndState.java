package granary.backoffice.files;

import granary.backoffice.iso20022.PaymentStatus;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * What has become of a debtor's end-to-end id, as of a height. One that files have only had rejected is unused.
 *
 * @param payment its origin is another account if the id was paid under an IBAN that has moved since
 */
public record EndToEndState(
        long debtor, String endToEndId, KeyState state, Optional<PaymentStatus.Settled> payment, long height) {
    /** Returns the object that the gateway and the command line both show. */
    public Map<String, Object> toJson() {
        var json = new LinkedHashMap<String, Object>();
        json.put("debtor", debtor);
        json.put("end_to_end_id", endToEndId);
        json.put("state", state.toString());
        payment.ifPresent(settled -> json.put("payment", MessageState.toJson(settled)));
        json.put("height", height);
        return json;
    }
}
