package granary.cli.settle;

import granary.cli.folder.ClientSession;
import granary.cli.terminal.CommandDeadline;
import granary.client.file.RefusalFields;
import granary.client.trade.TradeException;
import granary.protocol.state.OutcomeProof;
import granary.protocol.transaction.Operation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.node.ObjectNode;

/** Reports the step and the account of a refusal, and asks the ledger if only a hold or an asset names that account. */
final class RefusalPlace {
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private RefusalPlace() {}

    /** Adds the fields to the JSON, and returns a sentence. There are none unless the result names a step. */
    static Optional<String> lookUp(
            OutcomeProof proof, List<Operation> operations, ClientSession session, ObjectNode json) {
        ObjectNode fields = RefusalFields.of(proof, operations);
        try {
            proof.refusedStep()
                    .flatMap(refused ->
                            refused.accountIn(operations, session.proofBundle(CommandDeadline.after(PATIENCE))))
                    .ifPresent(account -> fields.put("account", account));
        } catch (TradeException _) {
            // The refusal is proven, so it is reported with the account's role even if the ledger has stopped
            // answering.
        }
        json.setAll(fields);
        return RefusalFields.inWords(fields);
    }
}
