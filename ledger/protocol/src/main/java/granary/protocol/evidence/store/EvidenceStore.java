package granary.protocol.evidence.store;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Principal;
import granary.protocol.limit.MeteredDisk;
import granary.protocol.message.OperatorMessage;
import granary.protocol.port.Disk;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Workers;
import granary.protocol.port.Writes;
import granary.protocol.verify.Verified;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Stores the evidence of Byzantine behaviour that a node has verified. One item of each kind is enough to prove a node
 * faulty, so only the first is kept, and a Byzantine node cannot fill the disk by misbehaving more.
 */
public final class EvidenceStore {
    private static final byte[] FIRST_KEY = {0, 1};
    private static final byte[] PAST_KEYS = {0, 2};
    private static final int KINDS = 5;

    private final Disk disk;

    /** The keys in the order kept. Each item is stored under a key of its own, so that listing reads no large values. */
    private final List<Bytes> kept = new ArrayList<>();

    public EvidenceStore(Disk disk) {
        this.disk = disk;
        disk.scan(FIRST_KEY, PAST_KEYS, KINDS * Committee.MAX_SIZE).forEach(entry -> kept.add(entry.key()));
    }

    /** Whether there is no need to gather, or check, more evidence like this. */
    public boolean has(Principal accused, Class<? extends Evidence> kind) {
        return kept.contains(label(accused.toString(), kind));
    }

    public void keep(Verified<Evidence> verified) {
        Evidence evidence = verified.value();
        Bytes label = label(evidence.offender(), evidence.getClass());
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
