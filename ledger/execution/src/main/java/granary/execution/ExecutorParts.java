package granary.execution;

import granary.execution.archive.Archive;
import granary.execution.attest.Attestor;
import granary.execution.catchup.HistoryRepair;
import granary.execution.catchup.StateSyncClient;
import granary.execution.chain.EchoedChain;
import granary.execution.chain.LogReader;
import granary.execution.chain.LogTable;
import granary.execution.index.EntryIndex;
import granary.execution.ledger.Ledger;
import granary.execution.prune.ArchiveAnnouncer;
import granary.execution.prune.ArchiverNotices;
import granary.execution.prune.HistoryPruner;
import granary.execution.prune.TransactionServer;
import granary.execution.serve.EarlyWatches;
import granary.execution.serve.OperatorRequestHandler;
import granary.execution.supply.ExecutionQueue;
import granary.protocol.evidence.store.EvidenceStore;
import granary.protocol.follow.ChainFollower;
import granary.protocol.genesis.Epoch;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.register.OpeningAccounts;
import granary.protocol.request.Priority;
import granary.protocol.rows.TieredDisk;
import granary.protocol.verify.Verifier;
import java.util.Optional;
import java.util.function.Supplier;

/** Builds an executor's parts that outlive its ledger, and connects them. {@link ExecutionNode} drives them. */
final class ExecutorParts {
    /** What the parts report to the node, and ask of it. */
    interface Listener
            extends ExecutionQueue.Listener,
                    Attestor.Listener,
                    StateSyncClient.Listener,
                    EchoedChain.Listener,
                    Replica.Listener {
        boolean isVerified();
    }

    final Archive archive;
    final EntryIndex index;
    final EchoedChain chain;
    final ChainFollower follower;
    final ExecutionQueue supply;
    final Attestor attestor;
    final LogReader reader;
    final StateSyncClient stateSyncClient;
    final HistoryRepair repair;
    final ExecutorHistory history;
    final EvidenceStore evidenceStore;
    final ClientRouter clients;
    final NodeRouter nodes;
    final Replica.Context replicaContext;
    final ExecutionReporter reports;
    final VoidBatchReporter voidBatches;
    final EarlyWatches earlyWatches;
    final LedgerStatus ledgerStatus;
    final ArchiverNotices archivers;
    final ArchiveAnnouncer announcer;
    final HistoryPruner pruner;
    final TransactionServer transactions;

    ExecutorParts(
            NodeIdentity identity,
            Host host,
            Disk database,
            OpeningAccounts opening,
            ExecutionTuning tuning,
            Listener events,
            Supplier<Optional<Replica>> running) {
        Verifier verifier = identity.verifier();
        Epoch epoch = identity.epoch();

        TieredDisk disk = ExecutorHistory.tiered(identity, database);
        evidenceStore = new EvidenceStore(disk);
        evidenceStore.enter(verifier);
        archive = new Archive(identity, host, disk);
        archive.excuseThrough(LogTable.floorOn(disk));
        index = new EntryIndex(host, disk, archive, tuning.indexing(), tuning.segmentBlocks());
        chain = new EchoedChain(
                identity,
                host,
                disk,
                evidenceStore,
                archive::checkpointBlock,
                tuning.snapshots().lagBlocks(),
                events);
        history = new ExecutorHistory(identity, host, disk, archive, index, chain);
        follower = chain.follower();
        supply = new ExecutionQueue(identity, host, Priority.LIVE, evidenceStore, events);
        attestor = new Attestor(identity, host, evidenceStore, events);
        reader = chain.reader(supply, events::logGrew);
        repair = new HistoryRepair(
                identity,
                host,
                evidenceStore,
                chain,
                archive,
                index,
                history.repair(),
                tuning.snapshots().stallMillis(),
                seed -> Ledger.open(epoch, opening, seed));
        stateSyncClient = new StateSyncClient(identity, host, archive, index, repair, tuning.snapshots(), events);
        archivers = new ArchiverNotices(epoch, host.clock());
        announcer = new ArchiveAnnouncer(
                identity, host, archive, index, history.stores().closed(), events::isVerified);
        pruner = new HistoryPruner(identity, host, history.stores(), archivers, stateSyncClient::stopBackfill);
        transactions = new TransactionServer(verifier, host, chain.closedLog());
        var operators = new OperatorRequestHandler(host, archive, evidenceStore);
        reports = new ExecutionReporter(epoch, host);
        voidBatches = new VoidBatchReporter(epoch, host.network());
        replicaContext = new Replica.Context(
                host,
                tuning,
                reports,
                archive,
                history.repair().prunedOutcomes(),
                index,
                chain,
                supply,
                reader,
                attestor,
                events);
        earlyWatches = new EarlyWatches();
        nodes = new NodeRouter(
                host,
                epoch.timing(),
                verifier.scheme(),
                chain,
                supply,
                attestor,
                stateSyncClient,
                repair,
                history.repair(),
                voidBatches,
                archivers,
                transactions,
                running);
        clients = new ClientRouter(
                host.monitor(), earlyWatches, operators, transactions, chain.server(), chain.recovery(), running);
        ledgerStatus = new LedgerStatus(follower, archive, index, stateSyncClient, repair);
    }
}
