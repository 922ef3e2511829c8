package granary.gateway.api;

import granary.client.trade.TradeException;
import granary.gateway.access.NotGrantedException;
import granary.gateway.http.ErrorMapper;
import granary.gateway.http.Problem;
import granary.gateway.http.ProblemException;
import granary.protocol.codec.MalformedException;
import granary.protocol.transaction.TransactionId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;

/** Reads the list in a bulk's body, and names the place of a mistake in it. */
final class BulkItems {
    private BulkItems() {}

    static <T> List<T> read(
            String field, JsonNode items, Function<JsonNode, T> readOne, Function<T, TransactionLabels> labelsOf) {
        var orders = new ArrayList<T>();
        var given = new HashSet<TransactionId>();
        for (JsonNode json : items) {
            try {
                T order = readOne.apply(json);
                if (labelsOf.apply(order).id().filter(id -> !given.add(id)).isPresent()) {
                    throw Problem.BAD_REQUEST.because("an earlier one has the same id");
                }
                orders.add(order);
            } catch (ProblemException | TradeException | MalformedException | NotGrantedException mistake) {
                throw ErrorMapper.foreseen(mistake).orElseThrow().at(nameOf(field, orders.size()));
            }
        }
        return orders;
    }

    static String nameOf(String field, int place) {
        return field + "[" + place + "]";
    }
}
