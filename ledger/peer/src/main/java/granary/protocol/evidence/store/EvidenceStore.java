package granary.protocol.evidence.store;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.PublicKey;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import granary.protocol.limit.MeteredDisk;
import granary.protocol.message.OperatorMessage;
import granary.protocol.port.Disk;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Workers;
import granary.protocol.port.Writes;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Stores the evidence of Byzantine behaviour that a node has verified. One item of each kind is enough to prove a key
 * faulty, so only the first is kept, or the first in each epoch, and a Byzantine node cannot fill the disk by misbehaving more.
 */
public final class EvidenceStore {
    private static final byte[] FIRST_KEY = {0, 1};
    private static final byte[] PAST_KEYS = {0, 2};

    private final Disk disk;

    /** The keys in the order kept. Each item is stored under a key of its own, so that listing reads no large values. */
    private final List<Bytes> kept = new ArrayList<>();

    /** May be null in the first epoch, where each seat has had only one key. */
    private @Nullable Verifier verifier;

    public EvidenceStore(Disk disk) {
        this.disk = disk;
        disk.scan(FIRST_KEY, PAST_KEYS, Integer.MAX_VALUE).forEach(entry -> kept.add(entry.key()));
    }

    public static byte[] prefixOfItems() {
        return PAST_KEYS.clone();
    }

    /** Takes an item's row from a damaged database. If it proves what it says, this returns it with the row that lists it. */
    public static List<Disk.Entry> rowsToSalvage(Disk.Entry item, Verifier verifier) {
        byte[] label = Arrays.copyOfRange(
                item.key().array(), PAST_KEYS.length, item.key().length());
        return verifier.evidence(LayoutReader.decode(item.value().array(), Evidence::read))
                        instanceof Verified<Evidence>
                ? List.of(item, new Disk.Entry(Bytes.wrap(label), Bytes.wrap(new byte[0])))
                : List.of();
    }

    public void enter(Verifier present) {
        verifier = present;
    }

    /** Whether there is no need to gather, or check, more evidence like this in the present epoch. A fork has no accused. */
    public boolean has(@Nullable Principal accused, Class<? extends Evidence> kind) {
        String tenure = verifier == null ? "" : tenure(accused, kind, verifier.epoch());
        return kept.contains(label(Evidence.offender(accused) + tenure, kind));
    }

    public void keep(Verified<Evidence> verified) {
        Evidence evidence = verified.value();
        String tenure =
                verifier == null ? "" : tenure(evidence.accused(), evidence.getClass(), verifier.epochOf(verified));
        Bytes label = label(evidence.offender() + tenure, evidence.getClass());
        if (!kept.contains(label)) {
            kept.add(label);
            disk.sync(new Writes().put(label.array(), new byte[0]).put(itemKey(label), evidence.encode()), () -> {});
        }
    }

    /** Reads on the caller's thread, which suits a node that is stopped. A running one has an {@link EvidenceServer}. */
    public OperatorMessage.EvidenceItem answer(OperatorMessage.EvidenceRequest request) {
        return read(disk, request.request(), keyAt(request.index()));
    }

    /** Calls back with the answer, and the bytes that were read for it. */
    void answerInBackground(
            OperatorMessage.EvidenceRequest request,
            Workers workers,
            ObjLongConsumer<OperatorMessage.EvidenceItem> done) {
        byte[] key = keyAt(request.index());
        var metered = new MeteredDisk(disk);
        workers.runInBackground(
                () -> read(metered, request.request(), key), item -> done.accept(item, metered.costBytes()));
    }

    private byte @Nullable [] keyAt(int index) {
        return index >= 0 && index < kept.size() ? itemKey(kept.get(index)) : null;
    }

    private static OperatorMessage.EvidenceItem read(Disk from, long request, byte @Nullable [] key) {
        byte[] stored = key == null ? null : from.get(key);
        return new OperatorMessage.EvidenceItem(
                request, stored == null ? null : UnreadableDataException.decodeStored(stored, Evidence::read));
    }

    /**
     * Tells a later key from the founding key of its seat, whose label is as release 0.2 wrote it. Evidence that can become historic
     * is kept for each epoch.
     */
    private static String tenure(@Nullable Principal accused, Class<? extends Evidence> kind, Epoch signedIn) {
        if (accused == null || kind == Evidence.FalseRoot.class) {
            return signedIn.number() == Epoch.FIRST_EPOCH ? "" : " in epoch " + signedIn.number();
        }
        Genesis genesis = signedIn.genesis();
        boolean founded = accused instanceof NodeId node ? genesis.has(node) : genesis.hasLane(accused);
        PublicKey key = signedIn.keyOf(accused);
        return founded && genesis.keyOf(accused).equals(key) ? "" : " " + key;
    }

    private static Bytes label(String offender, Class<? extends Evidence> kind) {
        return Bytes.wrap(new LayoutWriter()
                .raw(FIRST_KEY)
                .text(offender)
                .text(kind.getSimpleName())
                .toArray());
    }

    private static byte[] itemKey(Bytes label) {
        return new LayoutWriter().raw(PAST_KEYS).raw(label.array()).toArray();
    }
}
