package granary.protocol.locker;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.Writer;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Principal;
import granary.protocol.message.OperatorMessage;
import granary.protocol.port.Disk;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import granary.protocol.verify.Verified;
import java.util.ArrayList;
import java.util.List;

/**
 * The evidence that a node has kept. One item of each kind convicts a node as well as a thousand would, so only the first
 * is kept, and a liar cannot fill the disk by lying more.
 */
public final class EvidenceLocker {
    private static final byte[] FIRST_KEY = {0, 1};
    private static final byte[] PAST_KEYS = {0, 2};
    private static final int KINDS = 4;

    private final Disk disk;

    /** The keys in the order kept. Each item is stored under a key of its own, so that listing reads no large values. */
    private final List<Bytes> kept = new ArrayList<>();

    public EvidenceLocker(Disk disk) {
        this.disk = disk;
        disk.scan(FIRST_KEY, PAST_KEYS, KINDS * Committee.MAX_SIZE).forEach(entry -> kept.add(entry.key()));
    }

    /** Whether there is no need to gather, or check, more evidence like this. */
    public boolean has(Principal accused, Class<? extends Evidence> kind) {
        return kept.contains(label(accused, kind));
    }

    public void keep(Verified<Evidence> verified) {
        Evidence evidence = verified.value();
        Bytes label = label(evidence.accused(), evidence.getClass());
        if (!kept.contains(label)) {
            kept.add(label);
            disk.sync(new Writes().put(label.array(), new byte[0]).put(itemKey(label), evidence.encode()), () -> {});
        }
    }

    public OperatorMessage.EvidenceItem answer(OperatorMessage.EvidenceRequest request) {
        boolean listed = request.index() >= 0 && request.index() < kept.size();
        byte[] stored = listed ? disk.get(itemKey(kept.get(request.index()))) : null;
        return new OperatorMessage.EvidenceItem(
                request.request(),
                stored == null ? null : UnreadableDataException.decodeStored(stored, Evidence::read));
    }

    private static Bytes label(Principal accused, Class<? extends Evidence> kind) {
        return Bytes.wrap(new Writer()
                .raw(FIRST_KEY)
                .text(accused.toString())
                .text(kind.getSimpleName())
                .toArray());
    }

    private static byte[] itemKey(Bytes label) {
        return new Writer().raw(PAST_KEYS).raw(label.array()).toArray();
    }
}
