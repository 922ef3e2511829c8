package granary.storage.pack;

import granary.protocol.chain.BlockHeader;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Guest;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Host;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.port.NodeIdentity;
import granary.protocol.stripe.DecodedStripe;
import granary.protocol.stripe.StripeReader;
import granary.protocol.volume.PruningFloor;
import java.util.ArrayList;
import java.util.Optional;
import java.util.Set;

/**
 * Tells the other nodes which volumes this holder has read back, follows their notices, and deletes the proof files below the
 * {@link PruningFloor}. It vouches for nothing, and deletes nothing, unless the node is verified. Packs and manifests are never deleted.
 */
public final class ProofPruner {
    /** How often a holder of a ledger that prunes looks for more to read back or to delete. */
    private static final long REVIEW_MILLIS = 500;

    /** The volumes whose proof files one task deletes. */
    private static final int VOLUMES_PER_TASK = 1000;

    /** A holder that cannot close a volume which the others have pruned follows the chain again, at most once in this long. */
    private static final long OUTRUN_MILLIS = 10_000;

    /** What the pruner needs of the rest of the node. */
    public interface Holder {
        boolean isVerified();

        /** The highest block that the node knows to be sealed. */
        BlockHeader sealed();

        /** The others may have pruned the paths of this height, which is in a volume that this node has not closed. */
        void onOutrun(long height);
    }

    private final Host host;
    private final Packs packs;
    private final VolumeCatalogue catalogue;
    private final Holder holder;
    private final PruningFloor notices;
    private final StripeReader stripes;
    private NodeIdentity identity;
    private StorageMessage.ReadBack told = new StorageMessage.ReadBack(0, 0);
    private long repeatMillis = Long.MIN_VALUE;
    private long outrunMillis = Long.MIN_VALUE;

    /** The volumes below this are old enough, and a stripe of the last has been read from the peers. */
    private long readBack;

    /** The volumes whose proof files are known to be gone. */
    private NumberRanges deleted = NumberRanges.EMPTY;

    private boolean started;
    private boolean reviewing;
    private boolean reading;
    private boolean raising;
    private boolean deleting;
    private Runnable cancelRead = () -> {};

    public ProofPruner(NodeIdentity identity, Host host, Packs packs, VolumeCatalogue catalogue, Holder holder) {
        this.identity = identity;
        this.host = host;
        this.packs = packs;
        this.catalogue = catalogue;
        this.holder = holder;
        notices = new PruningFloor(identity.epoch(), host.clock());
        stripes = new StripeReader(identity.verifier(), host);
    }

    /** A ledger that has never pruned needs no timer. */
    public void start() {
        started = true;
        if (!reviewing && StripeReader.prunableAfterMillis(identity.epoch()).isPresent()) {
            reviewing = true;
            host.clock().every(REVIEW_MILLIS, this::review);
        }
    }

    /** The new charter may keep history for longer. After a recovery, nobody may have the stripe that is being read. */
    public void enter(NodeIdentity next) {
        endRead();
        identity = next;
        notices.enter(next.epoch());
        stripes.enter(next.epoch());
        readBack = 0;
        deleted = NumberRanges.EMPTY;
        if (started) {
            start();
        }
    }

    public void connected(Peer peer) {
        stripes.connected(peer);
    }

    public void receive(NodeId sender, StorageMessage.ReadBack notice) {
        notices.receive(sender, notice);
    }

    public void receive(Peer sender, StorageMessage.ShardPart part) {
        stripes.receive(sender, part);
    }

    /** Returns the height below which the others may have deleted their blocks. */
    public long prunedBelowHeight() {
        return packs.volumes.firstHeight(Math.max(catalogue.floor(), notices.volumes()));
    }

    private void review() {
        boolean isVerified = holder.isVerified();
        if (identity.isSeated()) {
            tell(new StorageMessage.ReadBack(isVerified ? Math.min(readBack, intactVolumes()) : 0, catalogue.floor()));
        }
        followNotices();
        if (isVerified && identity.epoch().terms().pruning().prunes()) {
            readBackMore();
            deleteMore();
        }
        host.monitor().gauge("volumes_pruned", catalogue.floor());
    }

    /** Returns how many volumes, from the first on, have sound packs and manifests. */
    private long intactVolumes() {
        NumberRanges manifested = catalogue.manifested();
        return manifested.contains(0) ? manifested.lastOfRun(0) + 1 : 0;
    }

    private void tell(StorageMessage.ReadBack notice) {
        long nowMillis = host.clock().steadyMillis();
        notices.receive(identity.self(), notice);
        if (!notice.equals(told) || nowMillis >= repeatMillis) {
            told = notice;
            repeatMillis = nowMillis + PruningFloor.REPEAT_MILLIS;
            var listeners = new ArrayList<Peer>(identity.others(Layer.STORAGE));
            listeners.addAll(identity.others(Layer.ORDERING));
            host.membership().pending().stream()
                    .flatMap(pending -> pending
                            .charter()
                            .terms()
                            .newcomersSince(identity.epoch().terms())
                            .stream())
                    .filter(seat -> seat.layer() != Layer.EXECUTION)
                    .forEach(seat -> listeners.add(Guest.newcomer(seat)));
            host.network().sendToAll(listeners, notice);
        }
    }

    private void followNotices() {
        long floor = Math.min(notices.volumes(), catalogue.closed());
        if (floor > catalogue.floor() && !raising) {
            raising = true;
            catalogue.raiseFloor(floor, () -> raising = false);
        }
        if (notices.alreadyPruned() > catalogue.closed() && host.clock().steadyMillis() >= outrunMillis) {
            outrunMillis = host.clock().steadyMillis() + OUTRUN_MILLIS;
            holder.onOutrun(packs.volumes.lastHeight(catalogue.closed()));
        }
    }

    private void readBackMore() {
        long intact = intactVolumes();
        if (reading || intact <= readBack + 1) {
            return;
        }
        reading = true;
        Epoch epoch = identity.epoch();
        long oldMillis = holder.sealed().timeMillis() - PruningFloor.keepMillis(epoch);
        long from = readBack;
        host.workers().runInBackground(() -> firstBlockOfLastOldVolume(from, intact, oldMillis), found -> {
            if (epoch.number() == identity.epoch().number()) {
                reading = found.isPresent();
                found.ifPresent(first ->
                        cancelRead = stripes.read(first.height() - 1, first.parent(), false, new Probe(epoch, first)));
            }
        });
    }

    private void endRead() {
        cancelRead.run();
        cancelRead = () -> {};
        reading = false;
    }

    /** Runs as a task, and searches the volumes between the two numbers for the last one that began by that time. */
    private Optional<BlockHeader> firstBlockOfLastOldVolume(long above, long below, long millis) {
        BlockHeader found = null;
        try (PackReader reader = packs.reader()) {
            for (long low = above + 1, high = below; low < high; ) {
                long middle = (low + high) >>> 1;
                PackHead head = reader.head(middle);
                if (head != null && head.first().timeMillis() <= millis) {
                    found = head.first();
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
        }
        return Optional.ofNullable(found);
    }

    private void deleteMore() {
        NumberRanges due = catalogue.manifested().below(catalogue.floor()).minus(deleted);
        if (deleting || due.isEmpty()) {
            return;
        }
        deleting = true;
        long from = due.ceiling(0);
        long until = Math.min(due.lastOfRun(from) + 1, from + VOLUMES_PER_TASK);
        host.workers().runInBackground(() -> delete(from, until), count -> {
            deleting = false;
            deleted = deleted.plus(NumberRanges.of(from, until)).below(catalogue.floor());
            host.monitor().count("proof_files_deleted", count);
        });
    }

    /** Runs as a task. The scrubber is slow to miss a file, so each volume's other two are looked for first. */
    private int delete(long from, long until) {
        var doomed = new ArrayList<>(packs.files.numbers(Packs.PROOFS, from, until));
        doomed.retainAll(Set.copyOf(packs.files.numbers(Packs.PACK, from, until)));
        doomed.retainAll(Set.copyOf(packs.files.numbers(Packs.MANIFESTS, from, until)));
        doomed.forEach(volume -> packs.files.delete(new ImmutableFiles.Name(Packs.PROOFS, volume)));
        return doomed.size();
    }

    /** Reads the stripe below a volume from the peers' packs, as a later reader would, and checks all of it. */
    private final class Probe implements StripeReader.Listener<Boolean> {
        private final Epoch epoch;
        private final BlockHeader above;

        Probe(Epoch epoch, BlockHeader above) {
            this.epoch = epoch;
            this.above = above;
        }

        @Override
        public Optional<Boolean> check(DecodedStripe stripe) {
            return stripe.contents().map(_ -> true);
        }

        @Override
        public void found(Boolean sound) {
            if (epoch.number() == identity.epoch().number()) {
                endRead();
                readBack = packs.volumes.of(above.height());
            }
        }
    }
}
