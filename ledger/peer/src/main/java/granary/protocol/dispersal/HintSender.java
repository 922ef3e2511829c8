package granary.protocol.dispersal;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.SignatureScheme;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.message.StorageMessage.SignatureHints;
import granary.protocol.port.Network;
import java.util.List;

/**
 * Passes on to the executors what a storage node has learnt by checking signatures, which spares each of them a quarter of
 * the work of checking the same. Nothing depends on its arrival. See journal/signature-hints.md.
 */
final class HintSender {
    /** Fewer hints than this are dropped, since they would save little more than their message costs. */
    private static final int LEAST_HINTS = 64;

    private final Network network;
    private final List<NodeId> executors;
    private LayoutWriter unsent = new LayoutWriter();

    HintSender(Principal lane, Epoch epoch, Network network) {
        this.network = network;
        executors = lane instanceof NodeId && epoch.version() >= ProtocolVersions.THIRD
                ? epoch.execution().nodes()
                : List.of();
    }

    void add(byte[] hints) {
        if (!executors.isEmpty() && unsent.length() + hints.length <= SignatureHints.MAX_BYTES) {
            unsent.raw(hints);
        }
    }

    /** A batch has been cut. Its pieces go by way of the holders' disks, so the hints come first. */
    void send() {
        if (unsent.length() >= LEAST_HINTS * SignatureScheme.HINT_BYTES) {
            network.sendToAll(
                    executors.stream().filter(network::hasRoom).toList(),
                    new SignatureHints(Bytes.wrap(unsent.toArray())));
        }
        unsent = new LayoutWriter(unsent.length());
    }
}
