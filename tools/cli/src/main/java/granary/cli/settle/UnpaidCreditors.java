package granary.cli.settle;

import granary.cli.folder.ClientSession;
import granary.client.GranaryClient;
import granary.client.answer.Answer;
import granary.client.keys.PaymentKeys;
import granary.client.trade.Amounts;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.state.Entry;
import granary.protocol.statement.AccountStatement;
import granary.protocol.transaction.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Finds the positions that a settled clearing paid to their house, which only the house's entries show. */
final class UnpaidCreditors {
    private static final String FIELD = "kept_by_house";

    /** The outcome is known already, and must not wait long for an indexer. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private UnpaidCreditors() {}

    /** Adds them to the JSON, and returns a line for each. The field is null if no indexer answered. */
    static List<String> lookUp(
            Answer.Settled settled, List<Operation> operations, ClientSession session, ObjectNode json) {
        List<Long> houses = operations.stream()
                .flatMap(operation ->
                        operation instanceof Operation.Clear clear ? Stream.of(clear.house()) : Stream.empty())
                .distinct()
                .toList();
        if (houses.isEmpty() || session.epoch().version() < ProtocolVersions.FOURTH) {
            return List.of();
        }
        long timeMillis = settled.receipt().block().record().timeMillis();
        Supplier<Duration> timeLeft = PaymentKeys.within(PATIENCE);
        ArrayNode items = json.putArray(FIELD);
        var lines = new ArrayList<String>();
        // Only some executors keep the index, so all are dialled.
        GranaryClient client = session.client();
        for (long house : houses) {
            AccountStatement statement = client.statement(house, timeMillis, timeMillis + 1, timeLeft.get())
                    .exceptionally(_ -> Optional.empty())
                    .join()
                    .filter(found -> found.toMillis() > timeMillis)
                    .orElse(null);
            if (statement == null) {
                json.putNull(FIELD);
                return List.of(
                        "No indexer said in time whether a house kept what an account could not be paid. The houses' statements show that.");
            }
            for (Entry entry : statement.entries()) {
                if (entry.kind() == Entry.Kind.CLEARING
                        && entry.transaction().equals(settled.key())
                        && operations.get(entry.step()) instanceof Operation.Clear clear
                        && clear.house() == house
                        && entry.counterparty() != house) {
                    String amount = Amounts.format(entry.amount(), statement.scale());
                    items.addObject()
                            .put("account", entry.counterparty())
                            .put("asset", statement.assetId().toString())
                            .put("amount", amount)
                            .put("house", house);
                    lines.add("Account %d could not be paid. The house, account %d, got its %s %s, and owes it that."
                            .formatted(entry.counterparty(), house, amount, statement.assetId()));
                }
            }
        }
        return lines;
    }
}
