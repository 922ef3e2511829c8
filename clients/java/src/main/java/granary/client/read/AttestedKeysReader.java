package granary.client.read;

import granary.client.peer.Backoff;
import granary.client.peer.DecodedSize;
import granary.client.peer.LedgerClock;
import granary.client.peer.PeerHealth;
import granary.client.peer.ResponseVerifier;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signable;
import granary.protocol.list.AttestedKeys;
import granary.protocol.list.ListQuery;
import granary.protocol.message.ClientMessage.ListRequest;
import granary.protocol.message.ClientMessage.Listed;
import granary.protocol.port.Clock;
import granary.protocol.port.Host;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Has the executors search for a stretch of a list. All are asked, and an answer is believed once as many have signed it
 * as must sign a seal, since one of those is honest.
 *
 * <p>Honest executors differ only if they searched at different heights and the list changed in between. The query is
 * then asked again in a new round, with a ledger time that lies just ahead, so that each searches in the first block that has reached it.
 * Earlier rounds stay open, since a liar's quick answer can begin a new round long before a distant honest one comes.
 */
public final class AttestedKeysReader {
    /** The first wait before the executors that have not answered are asked again. */
    private static final long REPEAT_MILLIS = 1000;

    /** The second round's time lies this far ahead of the newest seal, and each later round's twice as far as the last. */
    private static final long FIRST_LEAD_MILLIS = 250;
    /** The greatest lead, which is the longest round trip that the ledger assumes. */
    private static final long MAX_LEAD_MILLIS = 8000;
    /** For so long after a lead was needed, a search begins with a round that has it too. */
    private static final long LEAD_KEPT_MILLIS = 30_000;
    /** The rounds of a search that stay open. So many outlast the greatest lead and a round trip. */
    private static final int MAX_ROUNDS = 16;

    private static final class Call {
        final Consumer<Optional<AttestedKeys>> answer;

        final Deque<Round> rounds = new ArrayDeque<>();

        Clock.Timer deadline = Clock.Timer.NONE;
        Clock.Timer repeat = Clock.Timer.NONE;

        Call(Consumer<Optional<AttestedKeys>> answer) {
            this.answer = answer;
        }
    }

    private static final class Round {
        final Call call;
        final ListRequest request;
        final long leadMillis;
        final Map<NodeId, Long> heights = new TreeMap<>();
        final Map<Signable, SortedMap<Integer, Signature>> signatures = new HashMap<>();

        Round(Call call, ListRequest request, long leadMillis) {
            this.leadMillis = leadMillis;
            this.call = call;
            this.request = request;
        }
    }

    private final Verifier verifier;
    private final Committee executors;
    private final Host host;
    private final ResponseVerifier responseVerifier;
    private final PeerHealth peerHealth;
    private final LedgerClock ledger;
    private final Map<Long, Round> open = new TreeMap<>();

    /** By executor, the requests that it has not answered. A late answer to one of those is not held against it. */
    private final long[] owed;

    private long requests;
    private long neededLeadMillis;
    private long neededUntilMillis = Long.MIN_VALUE;

    public AttestedKeysReader(
            Verifier verifier,
            Host host,
            ResponseVerifier responseVerifier,
            PeerHealth peerHealth,
            LedgerClock ledger) {
        this.ledger = ledger;
        this.verifier = verifier;
        this.host = host;
        this.responseVerifier = responseVerifier;
        this.peerHealth = peerHealth;
        executors = verifier.epoch().execution();
        requests = RequestNumbers.firstIn(verifier.epoch());
        owed = new long[executors.size()];
    }

    /** The answer is empty if too few executors agreed in time. Its floor may be higher than the query's. */
    void ask(ListQuery query, long timeoutMillis, Consumer<Optional<AttestedKeys>> answer) {
        var call = new Call(answer);
        call.deadline = host.clock().after(timeoutMillis, () -> end(call, Optional.empty()));
        beginRound(call, query, 0);
        if (host.clock().steadyMillis() < neededUntilMillis) {
            beginRound(call, query, neededLeadMillis);
        }
    }

    public void reply(NodeId executor, Listed reply) {
        if (owed[executor.index()] == 0) {
            host.network().unwanted(executor);
            return;
        }
        owed[executor.index()]--;
        Round round = open.get(reply.request());
        if (round == null) {
            return;
        }
        ListQuery query = round.request.query();
        if (reply.answer().keys().size() > query.limit()) {
            peerHealth.ban(executor, Fault.FALSE_ENTRIES);
            return;
        }
        responseVerifier.run(
                executor,
                DecodedSize.of(reply.answer()),
                () -> awaits(round, executor),
                () -> verifier.lists().answer(query, reply.answer(), executor.index(), reply.signature()),
                verdict -> {
                    switch (verdict) {
                        case Rejected<Signable>(Fault fault) -> peerHealth.ban(executor, fault);
                        case Verified<Signable> claim -> count(round, executor, reply, claim.value());
                    }
                });
    }

    public void connected(NodeId executor) {
        open.values().forEach(round -> send(round, executor));
    }

    private boolean awaits(Round round, NodeId executor) {
        return open.containsKey(round.request.request()) && !round.heights.containsKey(executor);
    }

    private void count(Round round, NodeId executor, Listed reply, Signable claim) {
        if (!awaits(round, executor)) {
            return;
        }
        round.heights.put(executor, reply.height());
        SortedMap<Integer, Signature> signers = round.signatures.computeIfAbsent(claim, _ -> new TreeMap<>());
        signers.put(executor.index(), reply.signature());
        if (signers.size() >= executors.quorum()) {
            var attested = new AttestedKeys(round.request.query(), reply.answer(), CommitteeSignatures.of(signers));
            if (round.leadMillis > 0) {
                neededLeadMillis = round.leadMillis;
                neededUntilMillis = host.clock().steadyMillis() + LEAD_KEPT_MILLIS;
            }
            end(round.call, Optional.of(attested));
        } else if (round.heights.size() >= 2 * executors.quorum() - 1 && round.equals(round.call.rounds.getLast())) {
            beginRoundAfter(round);
        }
    }

    /** The height that a quorum claims to have reached is no higher than an honest executor's, whatever the others say. */
    private void beginRoundAfter(Round split) {
        ListQuery query = split.request.query();
        long reached = split.heights.values().stream()
                .sorted(Comparator.reverseOrder())
                .toList()
                .get(executors.quorum() - 1);
        long leadMillis = Math.clamp(2 * split.leadMillis, FIRST_LEAD_MILLIS, MAX_LEAD_MILLIS);
        beginRound(split.call, query.withFloor(Math.max(query.floorHeight(), reached)), leadMillis);
    }

    private void beginRound(Call call, ListQuery query, long leadMillis) {
        long freshMillis = host.clock().wallMillis() - VerifiedReader.MAX_SEAL_AGE_MILLIS;
        long sinceMillis = leadMillis == 0 ? freshMillis : Math.max(freshMillis, ledger.estimateMillis() + leadMillis);
        var round = new Round(call, new ListRequest(requests++, query, sinceMillis), leadMillis);
        if (call.rounds.size() == MAX_ROUNDS) {
            open.remove(call.rounds.removeFirst().request.request());
        }
        call.rounds.addLast(round);
        open.put(round.request.request(), round);
        call.repeat.cancel();
        sendToAll(round, 0);
    }

    private void sendToAll(Round round, int tries) {
        executors.nodes().forEach(executor -> send(round, executor));
        round.call.repeat = host.clock()
                .after((tries == 0 ? round.leadMillis : 0) + Backoff.millisAfter(REPEAT_MILLIS, tries), () -> {
                    if (round.heights.size() >= executors.quorum()) {
                        beginRoundAfter(round);
                    } else {
                        sendToAll(round, tries + 1);
                    }
                });
    }

    private void send(Round round, NodeId executor) {
        if (awaits(round, executor)
                && host.network().isConnected(executor)
                && !peerHealth.isBanned(executor)
                && host.network().hasRoom(executor)) {
            owed[executor.index()]++;
            host.network().send(executor, round.request);
        }
    }

    private void end(Call call, Optional<AttestedKeys> answer) {
        call.rounds.forEach(round -> open.remove(round.request.request()));
        call.deadline.cancel();
        call.repeat.cancel();
        call.answer.accept(answer);
    }
}
