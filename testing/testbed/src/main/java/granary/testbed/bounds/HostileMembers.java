package granary.testbed.bounds;

import granary.localnet.DemoKeys;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import granary.protocol.verify.Verifier;
import granary.runtime.ClientRuntime;
import granary.runtime.HostedClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Fourteen members that keep their lanes full, ask for too much, leave answers unread, and hang up together. */
final class HostileMembers {
    private static final int FIRST_HOSTILE = 30;
    private static final int HOSTILE_MEMBERS = 14;
    private static final int UNREAD_CONNECTIONS = 12;

    /** With more of them to a holder, the member would use up its allowance there and could no longer fill its lane. */
    private static final int UNREAD_TO_HOLDERS = 4;

    private static final Duration BETWEEN_HANG_UPS = Duration.ofSeconds(45);

    private final ClientRuntime runtime;
    private final Verifier verifier;
    private final Genesis genesis;
    private final DemoKeys keys;
    private final GreedyRequests.History history = new GreedyRequests.History();

    HostileMembers(ClientRuntime runtime, Verifier verifier, DemoKeys keys) {
        this.runtime = runtime;
        this.verifier = verifier;
        this.keys = keys;
        genesis = verifier.genesis();
    }

    /** This includes the member whose key they borrow. */
    static boolean includes(int member) {
        return member >= FIRST_HOSTILE - 1 && member < FIRST_HOSTILE + HOSTILE_MEMBERS;
    }

    /** Their lanes alone fill the id window, which executors may be too busy for once they are asked for too much. */
    void fillLanes() {
        var fillers = new HashMap<Principal, HostedClient<LaneFiller>>();
        IntStream.range(FIRST_HOSTILE, FIRST_HOSTILE + HOSTILE_MEMBERS).forEach(member -> {
            Signer key = keys.memberClient(member);
            var maker = new CostlyTransactions(genesis, member, key);
            fillers.put(
                    new MemberId(member),
                    runtime.host(
                            genesis,
                            key,
                            node -> node.layer() == Layer.STORAGE,
                            host -> new LaneFiller(host, verifier.batches().code(), maker, history::made)));
        });
        NodeId orderer = genesis.ordering().nodes().getLast();
        // The hostile members' own links to the orderers are full, so this one borrows the key of an idle member.
        runtime.host(
                genesis,
                keys.memberClient(FIRST_HOSTILE - 1),
                orderer::equals,
                host -> new OrderedBatches(host, orderer, batch -> {
                    history.ordered(batch);
                    Optional.ofNullable(fillers.get(batch.disperser()))
                            .ifPresent(filler -> filler.post(lane -> lane.ordered(batch)));
                }));
    }

    void askForTooMuch() {
        IntStream.range(FIRST_HOSTILE, FIRST_HOSTILE + HOSTILE_MEMBERS).forEach(member -> {
            Signer key = keys.memberClient(member);
            runtime.host(genesis, key, _ -> true, host -> new GreedyRequests(host, genesis, member, history, true));
            for (int connection = 0; connection < UNREAD_CONNECTIONS; connection++) {
                boolean toHolders = connection < UNREAD_TO_HOLDERS;
                runtime.with(new UnreadConnections())
                        .host(
                                genesis,
                                key,
                                node -> toHolders || node.layer() != Layer.STORAGE,
                                host -> new GreedyRequests(host, genesis, member, history, false));
            }
        });
    }

    /** Holders are spared, since a member that loses its links to them cannot fill its lane. */
    void keepHangingUp() {
        List<Signer> members = IntStream.range(FIRST_HOSTILE, FIRST_HOSTILE + HOSTILE_MEMBERS)
                .mapToObj(keys::memberClient)
                .toList();
        List<NodeId> victims = List.of(NodeId.ordering(1), NodeId.execution(1));
        for (int round = 0; ; round++) {
            LockSupport.parkNanos(BETWEEN_HANG_UPS.toNanos());
            BoundsTrial.announce("Members hang up on " + victims.get(round % victims.size()));
            HangUps.attack(runtime, genesis, members, victims.get(round % victims.size()));
        }
    }
}
