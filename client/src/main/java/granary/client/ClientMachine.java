package granary.client;

import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.Message;
import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import granary.protocol.state.AccountRange;
import granary.protocol.transaction.Body;
import granary.protocol.transaction.Transaction;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Verifier;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The logic of one member's client. Call it only on its own thread, where it also runs each callback, exactly once.
 * Applications use {@link GranaryClient} instead.
 */
public final class ClientMachine implements Machine {
    /** Keeps sums of times far from overflow. */
    private static final long MAX_TIMEOUT_MILLIS = 1L << 40;

    /** Complaints of anything else, such as an id's time, cannot be checked. The timers will offer it again. */
    private static final Set<Fault> FAULTS_OF_THE_BYTES =
            Set.of(Fault.MALFORMED, Fault.OVERSIZED, Fault.WRONG_NETWORK, Fault.BAD_SIGNATURE);

    private final Host host;
    private final int networkTag;
    private final Floor floor = new Floor();
    private final Links links;
    private final DisperserChoice dispersers;
    private final Dispersal dispersal;
    private final Watching watching;
    private final Outbox outbox;
    private final Judge judge;
    private final Reads reads;

    public ClientMachine(Verifier verifier, int member, Host host) {
        Genesis genesis = verifier.genesis();
        long now = host.clock().steadyMillis();
        this.host = host;
        networkTag = Body.networkTag(genesis);
        links = new Links(host);
        var ledger = new LedgerClock(host.clock());
        var checks = new Checks(verifier, host, links, ledger);
        dispersers = new DisperserChoice(genesis, member, host.clock(), links);
        dispersal = new Dispersal(genesis, host, ledger, dispersers);
        watching = new Watching(host, new ExecutorChoice(genesis, member, links, now));
        var oversight = new Oversight(genesis, host.clock(), ledger, dispersers, dispersal, watching);
        outbox = new Outbox(host.clock(), dispersal, watching, oversight);
        judge = new Judge(verifier, checks, links, ledger, floor, outbox, watching);
        reads = new Reads(verifier, host, checks, links, floor, new ExecutorChoice(genesis, member, links, now));
    }

    /** A transaction that is already pending or done gets the same outcome, in the same place. */
    public void submit(Transaction transaction, long timeoutMillis, Consumer<Answer> answer) {
        if (transaction.body().networkTag() != networkTag) {
            answer.accept(new Answer.Invalid(transaction.key(), Fault.WRONG_NETWORK));
            return;
        }
        outbox.submit(new Pending.Caller(transaction, host.clock().steadyMillis() + bounded(timeoutMillis), answer));
    }

    /** Reads at or above the floor. The answer is empty if no executor proved one in time. */
    public void read(AccountRange range, long timeoutMillis, Consumer<Optional<Reading>> answer) {
        reads.ask(
                new RowsQuestion(range),
                bounded(timeoutMillis),
                rows -> answer.accept(rows.map(RowsQuestion.Proven::reading)));
    }

    /** The highest height that this client has seen saved or read. */
    public long floor() {
        return floor.height();
    }

    /** Carries over what the same reader saw in an earlier process. */
    public void raiseFloor(long height) {
        floor.raise(height);
    }

    @Override
    public void start() {}

    @Override
    public void receive(Peer sender, Message message) {
        if (!(sender instanceof NodeId node) || links.isShunned(node)) {
            return;
        }
        switch (node.layer()) {
            case STORAGE -> fromDisperser(node, message);
            case EXECUTION -> fromExecutor(node, message);
            case ORDERING -> links.caught(node, Fault.UNEXPECTED_MESSAGE);
        }
    }

    @Override
    public void connected(Peer peer) {
        if (peer instanceof NodeId node && node.layer() == Layer.STORAGE) {
            dispersers.connected(node);
            offerAgain(node);
        } else if (peer instanceof NodeId node && node.layer() == Layer.EXECUTION) {
            outbox.launched().forEach(parcel -> watching.connected(parcel, node));
            reads.connected(node);
        }
    }

    @Override
    public void disconnected(Peer peer) {
        if (peer instanceof NodeId node) {
            links.disconnected(node);
            if (node.layer() == Layer.STORAGE) {
                dispersers.lost(node);
                offerAgain(node);
            } else {
                outbox.launched().forEach(parcel -> watching.disconnected(parcel, node));
                reads.disconnected(node);
            }
        }
    }

    private void fromDisperser(NodeId disperser, Message message) {
        switch (message) {
            case ClientMessage.Dispersed(long request) -> dispersal.dispersed(disperser, request);
            case ClientMessage.Busy busy -> dispersal.busy(disperser, busy);
            case ClientMessage.Invalid invalid -> complaint(disperser, invalid);
            default -> links.caught(disperser, Fault.UNEXPECTED_MESSAGE);
        }
        outbox.send();
    }

    private void fromExecutor(NodeId executor, Message message) {
        switch (message) {
            case ClientMessage.Outcomes outcomes -> judge.outcomes(executor, outcomes);
            case ClientMessage.Absent(var absence) -> judge.absent(executor, absence);
            case ClientMessage.Displaced(var key) -> judge.displaced(executor, key);
            case ClientMessage.Reply reply -> reads.reply(executor, reply);
            default -> links.caught(executor, Fault.UNEXPECTED_MESSAGE);
        }
    }

    private void complaint(NodeId disperser, ClientMessage.Invalid invalid) {
        Pending pending = dispersal.accused(disperser, invalid);
        if (pending != null && FAULTS_OF_THE_BYTES.contains(invalid.fault())) {
            judge.complaint(disperser, pending, () -> {
                links.caught(disperser, Fault.UNEXPECTED_MESSAGE);
                dispersers.lost(disperser);
                offerAgain(disperser);
            });
        }
    }

    private void offerAgain(NodeId disperser) {
        outbox.launched().forEach(parcel -> dispersal.lost(parcel, disperser));
        outbox.send();
    }

    private static long bounded(long timeoutMillis) {
        return Math.clamp(timeoutMillis, 0, MAX_TIMEOUT_MILLIS);
    }
}
