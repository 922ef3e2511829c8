package granary.execution;

import granary.execution.chain.LogServer;
import granary.execution.chain.RecoveryRounds;
import granary.execution.prune.TransactionServer;
import granary.execution.serve.EarlyWatches;
import granary.execution.serve.OperatorRequestHandler;
import granary.protocol.genesis.ClientId;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.Message;
import granary.protocol.message.OperatorMessage;
import granary.protocol.port.Monitor;
import granary.protocol.verify.Fault;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Routes clients' requests to the parts of an executor that answer them. Most are dropped while no ledger is running. */
record ClientRouter(
        Monitor monitor,
        EarlyWatches earlyWatches,
        OperatorRequestHandler operators,
        TransactionServer transactions,
        LogServer logServer,
        RecoveryRounds recovery,
        Supplier<Optional<Replica>> replica) {
    void route(ClientId client, Message message) {
        switch (message) {
            case ClientMessage.Watch watch when replica.get().isEmpty() -> earlyWatches.hold(client, watch);
            case ClientMessage.Watch watch ->
                withReplica(current -> current.clients().watch(client, watch));
            case ClientMessage.Read read ->
                withReplica(current -> current.clients().read(client, read));
            case OperatorMessage.RecordsRequest request ->
                withReplica(current -> current.clients().records(client, request));
            case ClientMessage.Lookup lookup ->
                withReplica(current -> current.clients().lookup(client, lookup));
            case ClientMessage.RefusalsRequest request ->
                withReplica(current -> current.clients().refusals(client, request));
            case ClientMessage.KeyLogRequest request ->
                withReplica(current -> current.clients().keyLog(client, request));
            case ClientMessage.ListRequest request ->
                withReplica(current -> current.clients().list(client, request));
            case ClientMessage.LeavesRequest request ->
                withReplica(current -> current.clients().leaves(client, request));
            case ClientMessage.IndexRequest request ->
                withReplica(current -> current.indexServer().ask(client, request));
            case ClientMessage.TransactionsRequest request -> transactions.ask(client, request);
            case OperatorMessage.RootsRequest request -> operators.roots(client, request);
            case OperatorMessage.StopRequest request -> recovery.onStop(client, request);
            case OperatorMessage.AdoptRequest request -> recovery.onAdopt(client, request);
            case OperatorMessage.EvidenceRequest request -> operators.evidence(client, request);
            default -> monitor.blame(client, Fault.UNEXPECTED_MESSAGE);
        }
    }

    void disconnected(ClientId client) {
        earlyWatches.disconnected(client);
        withReplica(current -> current.clients().disconnected(client));
    }

    private void withReplica(Consumer<Replica> action) {
        replica.get().ifPresent(action);
    }
}
