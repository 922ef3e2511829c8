package granary.client.peer;

import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.Host;
import granary.protocol.state.Attestation;
import granary.protocol.state.Seal;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verdict;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the seals, signatures and Merkle proofs in nodes' replies, on worker threads. Peers take turns, so a Byzantine peer
 * delays an honest reply by only one turn. A turn is one check, so no seal is verified twice, or several large proofs under
 * seals that are known. Those run side by side, and end together in the order in which they came.
 */
public final class ResponseVerifier {
    /** The {@link DecodedSize} of the replies that may wait from one peer. Four peers cannot fill the total. */
    private static final int MAX_BYTES_PER_PEER = 20 << 20;

    /** The heap that all peers' unchecked answers together may hold. Both limits grow with the capacity, as the send window does. */
    private static final int MAX_BYTES = 100 << 20;

    /** The least that a reply counts for. It covers a waiting check itself, and a reply as small as one signature. */
    private static final long BASE_BYTES = 512;

    /** The verified seals that are remembered. */
    private static final int SEALS_KEPT = 32;

    /** A proof of this size takes long enough to be worth a thread of its own. */
    private static final long LARGE_BYTES = 256 << 10;

    /** The large proofs that one turn may check side by side. */
    private static final int MAX_AT_ONCE = 16;

    /** @param task is called when the turn has come. What it returns runs on a worker, and returns what is then to be done on the client's thread */
    private record Check(
            long bytes, BooleanSupplier wanted, BooleanSupplier sharesTurn, Supplier<Supplier<Runnable>> task) {}

    private static final class Inbox {
        final Deque<Check> checks = new ArrayDeque<>();
        long bytes;
    }

    private record UnderSeal<T>(Verdict<Seal> seal, Optional<T> proof) {}

    private final Verifier verifier;
    private final Host host;
    private final PeerHealth peerHealth;
    private final LedgerClock ledger;
    private final LinkedHashMap<NodeId, Inbox> turns = new LinkedHashMap<>();
    private final LinkedHashMap<Attestation, Verified<Seal>> seals = new LinkedHashMap<>();
    private long waitingBytes;
    private boolean running;

    public ResponseVerifier(Verifier verifier, Host host, PeerHealth peerHealth, LedgerClock ledger) {
        this.verifier = verifier;
        this.host = host;
        this.peerHealth = peerHealth;
        this.ledger = ledger;
    }

    /** Queues a check. If the sender has too much queued, it is dropped as if its message had been lost, and this returns false. */
    public <T> boolean run(NodeId sender, long bytes, BooleanSupplier wanted, Supplier<T> task, Consumer<T> done) {
        return enqueue(sender, new Check(BASE_BYTES + bytes, wanted, () -> false, () -> then(task, done)));
    }

    /**
     * Checks a seal, and then a proof under it. If a seal of the same attestation is already verified, the proof gets
     * that one, and the sender's signatures are never looked at or kept.
     */
    public <T> void underSeal(
            NodeId sender,
            Seal seal,
            long proofBytes,
            BooleanSupplier wanted,
            Function<Verified<Seal>, T> proof,
            BiConsumer<Seal, T> done) {
        if (seal.epoch() < verifier.epoch().number()) {
            // Retired keys may have made it. But it is no fault, since an honest executor may have no newer seal yet.
            host.monitor().count("client.seals_of_ended_epochs", 1);
            return;
        }
        BooleanSupplier sharesTurn = () -> proofBytes >= LARGE_BYTES && seals.containsKey(seal.attestation());
        enqueue(sender, new Check(BASE_BYTES + DecodedSize.of(seal) + proofBytes, wanted, sharesTurn, () -> {
            Verified<Seal> known = seals.get(seal.attestation());
            return then(() -> verify(seal, known, proof), checked -> conclude(sender, checked, done));
        }));
    }

    public boolean isBusy() {
        return running;
    }

    /** Returns a verified seal of the same attestation, if one is remembered. */
    public Optional<Verified<Seal>> known(Seal seal) {
        return Optional.ofNullable(seals.get(seal.attestation()));
    }

    private <T> UnderSeal<T> verify(Seal seal, @Nullable Verified<Seal> known, Function<Verified<Seal>, T> proof) {
        return switch (known != null ? known : verifier.execution().seal(seal)) {
            case Verified<Seal> verified -> new UnderSeal<>(verified, Optional.of(proof.apply(verified)));
            case Rejected<Seal> rejected -> new UnderSeal<>(rejected, Optional.empty());
        };
    }

    private <T> void conclude(NodeId sender, UnderSeal<T> checked, BiConsumer<Seal, T> done) {
        switch (checked.seal()) {
            case Verified<Seal> seal -> {
                remember(seal);
                done.accept(seal.value(), checked.proof().orElseThrow());
            }
            case Rejected<Seal>(Fault fault) -> peerHealth.ban(sender, fault);
        }
    }

    private void remember(Verified<Seal> seal) {
        if (seals.putIfAbsent(seal.value().attestation(), seal) == null) {
            host.monitor().count("client.seals_verified", 1);
            ledger.observe(seal);
        }
        if (seals.size() > SEALS_KEPT) {
            seals.pollFirstEntry();
        }
    }

    /** A check of any size may start at once, so that no true reply is too large ever to be checked. */
    private boolean enqueue(NodeId sender, Check check) {
        Capacity capacity = verifier.epoch().capacity();
        Inbox inbox = turns.getOrDefault(sender, new Inbox());
        if (!running
                || check.bytes()
                        <= Math.min(
                                capacity.scaled(MAX_BYTES_PER_PEER) - inbox.bytes,
                                capacity.scaled(MAX_BYTES) - waitingBytes)) {
            waitingBytes += check.bytes();
            inbox.checks.add(check);
            inbox.bytes += check.bytes();
            turns.putIfAbsent(sender, inbox);
            startNext();
            return true;
        }
        host.monitor().count("client.replies_dropped", 1);
        return false;
    }

    private void startNext() {
        while (!running && !turns.isEmpty()) {
            Map.Entry<NodeId, Inbox> turn = turns.pollFirstEntry();
            Inbox inbox = turn.getValue();
            if (peerHealth.isBanned(turn.getKey())) {
                waitingBytes -= inbox.bytes;
                continue;
            }
            List<Check> taken = takeTurn(inbox);
            if (!inbox.checks.isEmpty()) {
                turns.put(turn.getKey(), inbox);
            }
            start(taken.stream().filter(check -> check.wanted().getAsBoolean()).toList());
        }
    }

    private List<Check> takeTurn(Inbox inbox) {
        var taken = new ArrayList<Check>(1);
        do {
            Check check = inbox.checks.removeFirst();
            inbox.bytes -= check.bytes();
            waitingBytes -= check.bytes();
            taken.add(check);
        } while (taken.size() < MAX_AT_ONCE
                && !inbox.checks.isEmpty()
                && taken.getLast().sharesTurn().getAsBoolean()
                && inbox.checks.getFirst().sharesTurn().getAsBoolean());
        return taken;
    }

    private void start(List<Check> checks) {
        var endings = new TreeMap<Integer, Runnable>();
        running = !checks.isEmpty();
        for (int index = 0; index < checks.size(); index++) {
            int place = index;
            host.workers().run(checks.get(index).task().get(), ending -> {
                endings.put(place, ending);
                if (endings.size() == checks.size()) {
                    endings.values().forEach(Runnable::run);
                    running = false;
                    startNext();
                }
            });
        }
    }

    private static <T> Supplier<Runnable> then(Supplier<T> task, Consumer<T> done) {
        return () -> {
            T result = task.get();
            return () -> done.accept(result);
        };
    }
}
