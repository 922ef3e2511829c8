package granary.client.file;

import granary.protocol.state.OutcomeProof;
import granary.protocol.transaction.Operation;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Writes as JSON which step refused a transaction, and over which account. */
public final class RefusalFields {
    private RefusalFields() {}

    /**
     * Gives {@code step}, and either {@code account} or, if only the record of the step's hold or asset names that
     * account, its {@code role} there. The object is empty unless the result names a step.
     *
     * @param operations those of the transaction, or none if it is not at hand
     */
    public static ObjectNode of(OutcomeProof proof, List<Operation> operations) {
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        proof.refusedStep().ifPresent(refused -> {
            json.put("step", refused.step());
            refused.accountIn(operations).ifPresent(account -> json.put("account", account));
            refused.roleIn(operations).ifPresent(role -> json.put("role", role));
        });
        return json;
    }

    /** Says the same in a sentence, which counts the operations from 1, as a draft's words do. */
    public static Optional<String> inWords(ObjectNode fields) {
        if (!fields.has("step")) {
            return Optional.empty();
        }
        String over = fields.has("account")
                ? ", over account " + fields.get("account").asString()
                : fields.has("role") ? ", over its " + fields.get("role").asString() : "";
        return Optional.of(
                "Operation %d was refused%s.".formatted(fields.get("step").intValue() + 1, over));
    }
}
