package granary.client;

import granary.client.outcome.OutcomeResolver;
import granary.client.outcome.TransactionWatcher;
import granary.client.peer.LedgerClock;
import granary.client.peer.WatchCounter;
import granary.client.submit.ReceiptWatcher;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ClientMessage;
import granary.protocol.port.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Offers each of an executor's answers about transactions to the parts of the client that are waiting for some, in one epoch. */
final class OutcomeRouter {
    private record Route(OutcomeResolver<?> resolver, BooleanSupplier isIdle) {}

    private final Host host;
    private final LedgerClock ledger;
    private final WatchCounter watches;
    private final ReceiptWatcher receiptWatcher;
    private final TransactionWatcher transactionWatcher;
    private final List<Route> routes = new ArrayList<>();

    OutcomeRouter(
            Host host,
            LedgerClock ledger,
            WatchCounter watches,
            ReceiptWatcher receiptWatcher,
            TransactionWatcher transactionWatcher) {
        this.host = host;
        this.ledger = ledger;
        this.watches = watches;
        this.receiptWatcher = receiptWatcher;
        this.transactionWatcher = transactionWatcher;
    }

    /** The resolver is offered nothing while it is idle. */
    void add(OutcomeResolver<?> resolver, BooleanSupplier isIdle) {
        routes.add(new Route(resolver, isIdle));
    }

    void onOutcomes(NodeId executor, ClientMessage.Outcomes outcomes) {
        if (outcomes.blocks().isEmpty()) {
            transactionWatcher.sentBareSeal(
                    executor, ledger.estimateMillis() - outcomes.seal().timeMillis());
        }
        // Blocks without results cost time too, so they use up what was asked for.
        int answers = Math.max(outcomes.resultCount(), outcomes.blocks().size());
        resolve(executor, answers, one -> one.outcomes(executor, outcomes));
    }

    void resolve(NodeId executor, int answers, Predicate<OutcomeResolver<?>> offer) {
        receiptWatcher.answered(executor, answers);
        transactionWatcher.answered(executor, answers);
        boolean taken = false;
        for (Route route : routes) {
            taken |= !route.isIdle().getAsBoolean() && offer.test(route.resolver());
        }
        if (!watches.takeAnswers(executor, answers) && !taken) {
            host.network().unwanted(executor);
        }
    }
}
