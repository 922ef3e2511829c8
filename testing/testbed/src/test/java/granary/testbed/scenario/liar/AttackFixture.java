package granary.testbed.scenario.liar;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.testbed.bench.fault.TargetRole;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.model.ModelState;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimAdversary;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.Collection;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A whole ledger whose nodes can all be made to lie while they run. The simulator's checkers watch throughout. */
record AttackFixture(Simulation ledger, SimAdversary liars) {
    static AttackFixture of(long seed, NetworkSize size) {
        var ledger = new Simulation(seed, new TestGenesis(size));
        var liars = new SimAdversary(ledger.world());
        ledger.world().nodes().forEach(liars::enlist);
        return new AttackFixture(ledger.start().awaitReady(), liars);
    }

    SimWorld world() {
        return ledger.world();
    }

    /** As many nodes as the layer can bear. Of storage, the dispersers come first. */
    List<SimNode> mostOf(Layer layer) {
        int faults = world().genesis().committee(layer).faults();
        return layer == Layer.STORAGE
                ? TargetRole.DISPERSER.nodes(world().genesis()).stream()
                        .limit(faults)
                        .map(world()::node)
                        .toList()
                : world().nodes(layer).subList(0, faults);
    }

    List<SimNode> atFullStrength(Lie lie) {
        List<SimNode> tellers = mostOf(lie.layer());
        tellers.forEach(node -> liars.begin(lie, node));
        return tellers;
    }

    void runUntil(String what, BooleanSupplier condition) {
        world().pollUntil(() -> what, condition);
    }

    /** Each member pays, and at once reads what it has left. */
    void everyMemberPays() {
        for (int member = 0; member < TestGenesis.MEMBERS; member++) {
            // A workload pays random amounts, and may have emptied an account.
            long account = member;
            while (Math.min(ledger.balance(account), trueBalance(account)) < 7) {
                account += TestGenesis.MEMBERS;
            }
            // A read may lawfully lack what another member's client has paid from this account.
            long before = trueBalance(account);
            assertThat(ledger.save(ledger.transfer(account, TestGenesis.ACCOUNTS - 1, 7)))
                    .isInstanceOf(Answer.Settled.class);
            assertThat(ledger.balance(account)).isEqualTo(before - 7);
        }
    }

    private long trueBalance(long account) {
        ModelState model = ledger.checkers().model().records();
        return model.account(account, model.changedHeight()).orElseThrow().balance();
    }

    List<Evidence> evidenceOfHonestNodes() {
        return world().nodes().stream()
                .filter(SimNode::isHonest)
                .flatMap(node -> ledger.checkers().evidenceKeptBy(node).stream())
                .toList();
    }

    /** Calls back for each message that a faulty node sends. */
    void overhear(Consumer<Message> listener) {
        world().observe(new Observer() {
            @Override
            public void sent(SimProcess from, Collection<? extends Peer> to, Message message) {
                if (!from.isHonest()) {
                    listener.accept(message);
                }
            }
        });
    }
}
