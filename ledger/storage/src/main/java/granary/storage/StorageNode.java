package granary.storage;

import granary.protocol.certificate.CertifiedBatch;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.charter.Charter;
import granary.protocol.dispersal.PieceBacklog;
import granary.protocol.evidence.store.EvidenceServer;
import granary.protocol.evidence.store.EvidenceStore;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Guest;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Role;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.Message;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.OperatorMessage.EvidenceRequest;
import granary.protocol.message.StorageMessage;
import granary.protocol.message.StorageMessage.PieceRequest;
import granary.protocol.message.StorageMessage.PiecesAnswer;
import granary.protocol.message.StorageMessage.Repairing;
import granary.protocol.message.StorageMessage.Sealed;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.HostScope;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.NodeMachine;
import granary.protocol.volume.BackgroundPace;
import granary.protocol.volume.DatabaseScrubber;
import granary.protocol.volume.StartStatus;
import granary.storage.accept.AbsenceDetector;
import granary.storage.accept.StorageReadiness;
import granary.storage.pack.Packs;
import granary.storage.pack.ProofPruner;
import granary.storage.pack.VolumeCatalogue;
import granary.storage.pack.VolumePacker;
import granary.storage.repair.PieceCheck;
import granary.storage.repair.PieceRepairer;
import granary.storage.repair.RetentionTracker;
import granary.storage.repair.SharedRepairRate;
import granary.storage.repair.VolumeRepairer;
import granary.storage.serve.PieceCache;
import granary.storage.serve.PieceServer;
import granary.storage.store.MissingPieces;
import granary.storage.store.PieceStore;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The entry point of a storage node, which builds its parts and routes each message to one of them. A newcomer only
 * follows the chain and fetches its pieces, and a leaver only serves them.
 */
public final class StorageNode implements NodeMachine {
    private final Host host;

    /** The scope of all that follows the chain, repairs and deletes, which ends when the node leaves. */
    private final HostScope upkeep;

    private final StorageReadiness readiness;
    private final RetentionTracker retention;
    private final AbsenceDetector absence;
    private final PieceStore pieceStore;
    private final PieceCache cache = new PieceCache();
    private final PieceBacklog missed;
    private final PieceServer server;
    private final PieceRepairer repairer;
    private final PieceCheck pieceCheck;
    private final DatabaseScrubber scrubber;
    private final SharedRepairRate repairRate;
    private final VolumeRepairer volumeRepairer;
    private final Packs packs;
    private final VolumeCatalogue catalogue;
    private final VolumePacker packer;
    private final ProofPruner pruner;
    private final EvidenceStore evidenceStore;
    private final EvidenceServer evidence;

    /** This is null unless the node has a seat. */
    private @Nullable EpochIntake intake;

    private boolean hasLeft;
    private long openingHeight;

    public StorageNode(NodeIdentity identity, Host host, Disk disk) {
        this.host = host;
        upkeep = new HostScope(host);
        openingHeight = identity.epoch().start().height();
        pieceStore = new PieceStore(identity.epoch(), disk);
        var missing = new MissingPieces(disk);
        missed = new PieceBacklog(host.clock());
        evidenceStore = new EvidenceStore(disk);
        evidenceStore.enter(identity.verifier());
        evidence = new EvidenceServer(host, evidenceStore);
        readiness = new StorageReadiness(identity, host, disk, pieceStore, missing);
        packs = new Packs(identity, disk.files());
        catalogue = new VolumeCatalogue(identity.genesis().volumes(), host.monitor(), disk, packs);
        retention = new RetentionTracker(
                identity,
                upkeep.host(),
                disk,
                pieceStore,
                missing,
                readiness,
                catalogue,
                this::onMissing,
                this::onFollowed,
                this::abandonRepairs);
        absence = new AbsenceDetector(identity.epoch(), host.clock(), retention::onAbsence);
        server = new PieceServer(identity, host, disk, cache, packs, catalogue, pieceStore::areSyncsWaiting);
        var pace = new BackgroundPace(host);
        repairRate = new SharedRepairRate(identity, upkeep.host());
        repairer = new PieceRepairer(
                identity,
                upkeep.host(),
                disk,
                missing,
                missed,
                pieceStore.index(),
                readiness,
                evidenceStore,
                repairRate,
                pace,
                retention::review);
        volumeRepairer = new VolumeRepairer(identity, upkeep.host(), repairRate, evidenceStore);
        packer = new VolumePacker(
                identity,
                upkeep.host(),
                pace,
                disk,
                packs,
                catalogue,
                pieceStore.index(),
                volumeRepairer,
                retention::sealedBlock);
        pruner = new ProofPruner(identity, upkeep.host(), packs, catalogue, new PruningHolder());
        pieceCheck = new PieceCheck(identity, disk, pieceStore, retention::findAbsentPieces);
        scrubber = new DatabaseScrubber(upkeep.host(), pace, disk, DatabaseScrubber.Repairs.NONE);
        intake = identity.isSeated()
                ? new EpochIntake(identity, host, pieceStore, cache, missed, readiness, retention::hurry)
                : null;
        hasLeft = identity.role() == Role.LEAVER;
    }

    @Override
    public void start() {
        if (hasLeft) {
            return;
        }
        readiness.start(() -> {
            withIntake(EpochIntake::acknowledgeStored);
            retention.start();
            repairer.repairMore();
            scrubber.start();
            scrubber.repeat(upkeep.host(), pieceCheck);
            packer.wake();
            pruner.start();
        });
    }

    /** A holder takes the new epoch's pieces at once, without waiting to follow the chain as far as its opening block. */
    @Override
    public void enter(NodeIdentity identity) {
        withIntake(EpochIntake::close);
        packs.enter(identity.epoch());
        hasLeft = identity.role() == Role.LEAVER;
        if (hasLeft) {
            intake = null;
            upkeep.close();
            return;
        }
        evidenceStore.enter(identity.verifier());
        openingHeight = identity.epoch().start().height();
        readiness.enter(identity);
        absence.enter(identity.epoch());
        repairRate.enter(identity);
        repairer.enter(identity);
        volumeRepairer.enter(identity);
        packer.enter(identity.verifier());
        pruner.enter(identity);
        if (identity.isSeated()) {
            var next = new EpochIntake(identity, host, pieceStore, cache, missed, readiness, retention::hurry);
            withIntake(next::keepSuspensionsOf);
            intake = next;
        }
        retention.enter(identity);
    }

    @Override
    public void receive(Peer sender, Message message) {
        if (intake != null && intake.receive(sender, message)) {
            return;
        }
        switch (message) {
            case PieceRequest request -> server.onRequest(sender, request);
            case StorageMessage.StripeRequest request -> server.onRequest(sender, request);
            case StorageMessage.ShardRequest request -> server.onRequest(sender, request);
            case EvidenceRequest request when sender instanceof ClientId client -> evidence.onRequest(client, request);
            case Repairing _ when sender instanceof Guest newcomer -> repairRate.onRepairing(newcomer.seat());
            case PiecesAnswer pieces when Guest.isLeaver(sender, Layer.STORAGE) -> onPieces(sender, pieces);
            default -> {
                if (sender instanceof NodeId node && !hasLeft) {
                    receiveFromNode(node, message);
                } else {
                    host.monitor().unexpected(sender);
                }
            }
        }
    }

    @Override
    public void connected(Peer peer) {
        repairer.connected(peer);
        volumeRepairer.connected(peer);
        packer.connected(peer);
        pruner.connected(peer);
        if (peer instanceof NodeId node) {
            retention.connected(node);
            withIntake(current -> current.connected(node));
        }
    }

    @Override
    public void disconnected(Peer peer) {
        if (peer instanceof NodeId node) {
            absence.onDisconnected(node);
        } else if (peer instanceof ClientId client) {
            withIntake(current -> current.disconnected(client));
        }
    }

    @Override
    public NodeStatus status() {
        return hasLeft
                ? new NodeStatus(
                        NodeStatus.State.CATCHING_UP,
                        pieceStore.followed().height(),
                        "it has left, and only serves its pieces")
                : StartStatus.amend(
                        withVolumes(readiness.status()),
                        hasReadAll() && packer.hasPrunableBlocksBelow(mustHavePackedBelow()),
                        readiness.hasMetLoss() || catalogue.hasLacked() || scrubber.hasMetDamage());
    }

    /** It may lack the present epoch's pieces, since under load a newcomer might never catch up with those. */
    @Override
    public Optional<String> obstacleTo(Charter charter) {
        if (!readiness.maySign()) {
            return Optional.of(readiness.status().detail());
        }
        return isComplete() ? Optional.empty() : Optional.of("fetching its pieces of earlier epochs");
    }

    @Override
    public boolean isComplete() {
        return hasReadAll()
                && retention.isComplete()
                && !packer.lacksVolumeThrough(openingHeight)
                && packer.hasPrunableBlocksBelow(openingHeight);
    }

    private long mustHavePackedBelow() {
        return Math.max(readiness.completeHeight(), pruner.prunedBelowHeight());
    }

    private boolean hasReadAll() {
        return scrubber.hasReadAll() && packer.hasReadFiles();
    }

    /** A node that lacks a closed volume counts as faulty, although it signs. */
    private NodeStatus withVolumes(NodeStatus recent) {
        boolean lacksVolumes = recent.state() == NodeStatus.State.READY && packer.lacksVolumeThrough(Long.MAX_VALUE);
        String volumes = packer.detail();
        String detail = volumes.isEmpty() || recent.detail().isEmpty()
                ? volumes + recent.detail()
                : volumes + "; " + recent.detail();
        return new NodeStatus(lacksVolumes ? NodeStatus.State.REFILLING : recent.state(), recent.height(), detail);
    }

    private void onPieces(Peer sender, PiecesAnswer pieces) {
        repairer.onPieces(sender, pieces);
        volumeRepairer.onPieces(sender, pieces);
        packer.receive(sender, pieces);
        if (pieces instanceof StorageMessage.ShardPart part) {
            retention.onShard(sender, part);
            pruner.receive(sender, part);
        }
    }

    private void receiveFromNode(NodeId sender, Message message) {
        Layer layer = sender.layer();
        switch (message) {
            case PiecesAnswer pieces when layer == Layer.STORAGE -> onPieces(sender, pieces);
            case ChainMessage.Ancestors blocks
            when layer != Layer.STORAGE -> {
                retention.onAncestors(sender, blocks);
                packer.receive(sender, blocks);
            }
            case StorageMessage.ReadBack notice when layer == Layer.STORAGE -> pruner.receive(sender, notice);
            case Repairing _ when layer == Layer.STORAGE -> repairRate.onRepairing(sender);
            case ChainMessage chain when layer == Layer.ORDERING -> retention.receive(sender, chain);
            case Sealed(var seal) when layer == Layer.EXECUTION -> retention.onSeal(sender, seal);
            default -> host.monitor().unexpected(sender);
        }
    }

    private void onMissing(CertifiedBatch batch) {
        repairer.onMissing(batch);
    }

    private void abandonRepairs() {
        repairer.abandonAll();
    }

    private void onFollowed(ChainSegment segment) {
        withIntake(current -> current.onFollowed(segment));
        packer.wake();
        missed.forgetOld();
        repairer.repairMore();
    }

    private void withIntake(Consumer<EpochIntake> action) {
        if (intake != null) {
            action.accept(intake);
        }
    }

    private final class PruningHolder implements ProofPruner.Holder {
        @Override
        public boolean isVerified() {
            return status().verified();
        }

        @Override
        public BlockHeader sealed() {
            return retention.sealedBlock();
        }

        @Override
        public void onOutrun(long height) {
            retention.onOutrun(height);
        }
    }
}
