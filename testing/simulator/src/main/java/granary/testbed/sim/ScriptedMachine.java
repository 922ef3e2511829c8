package granary.testbed.sim;

import granary.protocol.batch.Piece;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage.PieceRequest;
import granary.protocol.message.StorageMessage.Pieces;
import granary.protocol.message.StorageMessage.PiecesQuery;
import granary.protocol.message.StorageMessage.StripePieces;
import granary.protocol.message.StorageMessage.StripeRequest;
import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A machine that a test plays by hand. It remembers all that it receives, and answers as its script says. */
public final class ScriptedMachine implements Machine {
    private final List<Received> received = new ArrayList<>();
    private final List<BiConsumer<Peer, Message>> script = new ArrayList<>();
    private @Nullable Host host;
    private @Nullable SimProcess process;

    public record Received(Peer sender, Message message) {}

    ScriptedMachine() {}

    public <M extends Message> ScriptedMachine on(Class<M> type, BiConsumer<Peer, M> reaction) {
        script.add((sender, message) -> {
            if (type.isInstance(message)) {
                reaction.accept(sender, type.cast(message));
            }
        });
        return this;
    }

    public void send(Peer to, Message message) {
        host().network().send(to, message);
    }

    public void sendToAll(Collection<? extends Peer> peers, Message message) {
        host().network().sendToAll(peers, message);
    }

    /** Answers as a storage node that has these pieces of each batch. An answer for many batches has only the first of each. */
    public void sendPieces(Peer reader, PiecesQuery query, Function<Hash, List<Piece>> held) {
        switch (query) {
            case PieceRequest one -> send(reader, new Pieces(one.batch(), held.apply(one.batch())));
            case StripeRequest many -> {
                var byPlace = new TreeMap<Integer, Piece>();
                many.batches()
                        .forEach(wanted -> byPlace.put(
                                byPlace.size(), held.apply(wanted.batch()).getFirst()));
                send(reader, new StripePieces(many.request(), byPlace, 0));
            }
        }
    }

    public List<Received> received() {
        return Collections.unmodifiableList(received);
    }

    public <M extends Message> List<M> received(Class<M> type) {
        return received.stream()
                .map(Received::message)
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }

    public void forgetReceived() {
        received.clear();
    }

    public Host host() {
        return Objects.requireNonNull(host);
    }

    public SimProcess process() {
        return Objects.requireNonNull(process);
    }

    @Override
    public void start() {
        // A puppet does nothing of its own accord.
    }

    @Override
    public void receive(Peer sender, Message message) {
        received.add(new Received(sender, message));
        try {
            List.copyOf(script).forEach(reaction -> reaction.accept(sender, message));
        } catch (RuntimeException e) {
            throw new Violation("the script of " + process + " threw " + e, e);
        }
    }

    ScriptedMachine livingIn(Host host) {
        this.host = host;
        return this;
    }

    ScriptedMachine seatedIn(SimProcess process) {
        this.process = process;
        return this;
    }
}
