package granary.testbed.scenario.attack;

import granary.ordering.vote.FinalitySurvey;
import granary.ordering.vote.JointRecovery;
import granary.ordering.vote.JointRecovery.Plan;
import granary.ordering.vote.JointRecovery.Report;
import granary.protocol.chain.ChainSegment;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ChainMessage.Ancestors;
import granary.protocol.message.ChainMessage.AncestorsRequest;
import granary.protocol.message.OperatorMessage.LastFinal;
import granary.protocol.message.OperatorMessage.LastFinalRequest;
import granary.protocol.port.VoteMark.Stamp;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.ledger.Simulation;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/** Does in the simulator what {@code node report}, {@code node survey} and {@code node recover} do. All orderers must be down. */
record RecoveryOperators(Simulation ledger) {
    /** Returns the height of the base. */
    long recover() {
        Plan plan = plan();
        if (!(plan instanceof Plan.FenceThrough allowed)) {
            throw new AssertionError(plan);
        }
        for (SimNode node : ledger.ordering()) {
            Stamp fresh = JointRecovery.freshStamp(ledger.world().random());
            node.disk()
                    .tamper(JointRecovery.writes(
                            ledger.world().genesis(), node.id(), node.disk().inspect(), allowed, fresh));
            node.voteMark().replace(fresh);
        }
        ChainSegment base = Objects.requireNonNull(allowed.survey()).base();
        return base == null ? 0 : base.last().height();
    }

    Plan plan() {
        List<Report> reports = ledger.ordering().stream()
                .map(node -> Report.of(
                        ledger.world().genesis(),
                        node.id(),
                        node.disk().inspect(),
                        Objects.requireNonNull(node.voteMark().stamp())))
                .toList();
        return JointRecovery.plan(ledger.world().keys().verifier(), reports, survey());
    }

    FinalitySurvey survey() {
        SimWorld world = ledger.world();
        Committee executors = world.genesis().execution();
        var answers = new TreeMap<NodeId, LastFinal>();
        ScriptedMachine operator =
                world.scriptedClient(4).on(LastFinal.class, (node, end) -> answers.put((NodeId) node, end));
        world.runFor(5000);
        operator.sendToAll(executors.nodes(), new LastFinalRequest(1));
        world.runFor(500);
        Optional<ChainSegment> base = FinalitySurvey.agreedIn(executors, answers)
                .flatMap(end -> {
                    operator.sendToAll(executors.nodes(), new AncestorsRequest(end.height(), end.height()));
                    world.runFor(500);
                    return operator.received(Ancestors.class).stream()
                            .flatMap(served ->
                                    FinalitySurvey.baseIn(world.keys().verifier(), end, served.segment()).stream())
                            .findFirst();
                });
        return new FinalitySurvey(answers, base.orElse(null));
    }
}
