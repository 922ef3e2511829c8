package granary.testbed.liar;

import granary.protocol.crypto.Hash;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ClientMessage.Dispersed;
import granary.protocol.message.ClientMessage.Submit;
import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage.Available;
import granary.protocol.message.StorageMessage.PieceRequest;
import granary.protocol.message.StorageMessage.Pieces;
import granary.protocol.message.StorageMessage.Store;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Leaves every batch as hard to read as a certificate allows: its pieces go to the other liars, and to no more honest
 * nodes than the quorum needs. It serves no piece itself, and tells no executor. Some certificates go to one orderer
 * only, and some are held back until they have nearly expired. Some requests it drops, and reports as dispersed.
 */
final class WithholdingDisperser extends Liar {
    /** Stands in for clients, so that there is something to withhold even if no member uses this node. */
    private static final ClientId NOBODY = new ClientId(0, Long.MIN_VALUE);

    private static final int TICKS_BETWEEN_OWN_BATCHES = 10;
    private static final int MAX_BEFORE_EXPIRY_MILLIS = 600;

    private final Recent<Hash, Set<NodeId>> holders = new Recent<>(256);
    private final Recent<Hash, Boolean> heldBack = new Recent<>(1024);
    private long ticks;

    WithholdingDisperser(Scene scene) {
        super(scene);
    }

    @Override
    void tick() {
        if (ticks++ % TICKS_BETWEEN_OWN_BATCHES == 0) {
            scene.deliver(NOBODY, new Submit(ticks, List.of(new Junk(scene).transaction(0))));
        }
    }

    @Override
    void onIncoming(Peer sender, Message message) {
        switch (message) {
            case PieceRequest _ -> scene.told();
            case Submit submit
            when scene.random().nextInt(3) == 0 -> {
                scene.told();
                scene.send(sender, new Dispersed(submit.request()));
            }
            default -> scene.deliver(sender, message);
        }
    }

    @Override
    void onOutgoing(List<Peer> to, Message message) {
        switch (message) {
            case Store store -> {
                Set<NodeId> chosen =
                        holders.obtain(store.signedHeader().header().id(), this::bareQuorum);
                scene.send(
                        to.stream()
                                .filter(peer -> peer instanceof NodeId node && chosen.contains(node))
                                .toList(),
                        store);
            }
            case Pieces _ -> scene.told();
            case Available available -> announce(available);
            default ->
                scene.send(to.stream().filter(peer -> !peer.equals(NOBODY)).toList(), message);
        }
    }

    private Set<NodeId> bareQuorum() {
        scene.told();
        Committee storage = scene.genesis().storage();
        var signers = new ArrayList<>(storage.nodes());
        Collections.shuffle(signers, scene.random());
        return signers.stream()
                .filter(node -> scene.host().network().isConnected(node)
                        && !scene.plot().tells(node, Lie.CORRUPT))
                .sorted(Comparator.comparing(node -> !scene.plot().isLying(node)))
                .limit(storage.quorum())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** The batch's name decides, so that the honest node's reminders meet the same fate. */
    private void announce(Available available) {
        Hash batch = available.certificate().batch();
        List<NodeId> orderers = scene.genesis().ordering().nodes();
        switch (Math.floorMod(batch.word1(), 3)) {
            case 0 -> scene.send(orderers, available);
            case 1 -> scene.send(orderers.get(Math.floorMod(batch.word2(), orderers.size())), available);
            default -> {
                if (!heldBack.has(batch)) {
                    heldBack.put(batch, true);
                    long leftMillis = available.certificate().header().expiryMillis()
                            - scene.host().clock().wallMillis();
                    scene.sendAfter(
                            Math.max(0, leftMillis - scene.random().nextInt(MAX_BEFORE_EXPIRY_MILLIS)),
                            orderers,
                            available);
                }
            }
        }
    }
}
