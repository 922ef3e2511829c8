package granary.testbed.sim;

import granary.protocol.chain.Block;
import granary.protocol.charter.Amendment;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signable;
import granary.protocol.membership.RecoveryPlanner;
import granary.protocol.message.OperatorMessage.AdoptRequest;
import granary.protocol.message.OperatorMessage.NonceGiven;
import granary.protocol.message.OperatorMessage.Reported;
import granary.protocol.message.OperatorMessage.StopRequest;
import granary.protocol.recovery.RecoveryPlan;
import granary.protocol.recovery.Stop;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** One round of a recovery in a simulated world. A test calls {@link #carryOut}, or takes the members' steps one by one. */
public final class SimRecovery {
    private static final long ANSWER_MILLIS = 500;

    /** How often the members ask before they take a plan. */
    private static final int PATIENCE_POLLS = 8;

    private static final int MAX_POLLS = 60;

    private final SimWorld world;
    private final Epoch epoch;
    private final Stop stop;
    private final RecoveryPlanner planner;
    private final ScriptedMachine member;

    /** Prepares a round whose charter changes nothing. */
    public SimRecovery(SimWorld world, int round) {
        this(world, round, new SimAmendment(world).signed());
    }

    public SimRecovery(SimWorld world, int round, Amendment amendment) {
        this.world = world;
        epoch = world.epoch();
        var unsigned = new Stop(world.verifier().opening().digest(), round, CommitteeSignatures.NONE);
        stop = new Stop(unsigned.opening(), round, agreed(unsigned.statement()));
        var answers = new RecoveryPlanner(world.verifier(), amendment, round);
        planner = answers;
        int[] members = governors().toArray();
        member = world.scriptedClient(members[round % members.length], world.directory())
                .on(
                        Reported.class,
                        (node, answer) -> answers.onReported((NodeId) node.principal(), answer.request(), answer))
                .on(NonceGiven.class, (node, given) -> answers.onNonce((NodeId) node.principal(), given.nonce()));
    }

    /** Takes every step, and returns the block that begins the next epoch. */
    public Block carryOut(boolean mayForce) {
        return enact(demandPlan(mayForce));
    }

    public RecoveryPlan demandPlan(boolean mayForce) {
        return gather(mayForce)
                .orElseThrow(() -> new Violation("no recovery is possible: " + lack() + "\n" + world.describeNodes()));
    }

    public Stop stop() {
        return stop;
    }

    /** Sends the stop with the next questions. No time passes. */
    public void ask() {
        for (NodeId executor : epoch.execution().nodes()) {
            planner.heightsToAsk(executor)
                    .forEach(height -> member.send(executor, new StopRequest(height, stop, height)));
        }
        member.sendToAll(planner.orderers(), new StopRequest(0, stop, 0));
    }

    /** Asks until the answers allow a plan, and returns that with the members' signatures. */
    public Optional<RecoveryPlan> gather(boolean mayForce) {
        for (int polls = 1; polls <= MAX_POLLS; polls++) {
            ask();
            world.runFor(ANSWER_MILLIS);
            Optional<RecoveryPlan> plan = polls >= PATIENCE_POLLS ? planner.plan(mayForce) : Optional.empty();
            if (plan.isPresent()) {
                return plan.map(this::signed);
            }
        }
        return Optional.empty();
    }

    public RecoveryPlan signed(RecoveryPlan plan) {
        return plan.with(agreed(plan.adoption().statement()));
    }

    public RecoveryPlanner planner() {
        return planner;
    }

    public String lack() {
        return planner.lack();
    }

    /** Gives the plan to these executors. No time passes. */
    public void submit(RecoveryPlan plan, List<NodeId> executors) {
        member.sendToAll(executors, new AdoptRequest(Long.MAX_VALUE, plan));
    }

    /** Submits the plan to all executors until some process has entered the next epoch. */
    public Block enact(RecoveryPlan plan) {
        for (int polls = 0; !hasEnded(); polls++) {
            Violation.unless(polls < MAX_POLLS, () -> "the recovery made no handover\n" + world.describeNodes());
            submit(plan, epoch.execution().nodes());
            var _ = world.reaches(this::hasEnded, ANSWER_MILLIS);
        }
        return world.verifier().at(epoch.number() + 1).handover().orElseThrow().block();
    }

    public boolean hasEnded() {
        return world.epoch().number() > epoch.number();
    }

    private IntStream governors() {
        return IntStream.range(0, epoch.members().size())
                .filter(index -> epoch.members().get(index).governs());
    }

    private CommitteeSignatures agreed(Signable statement) {
        var byMember = new TreeMap<Integer, Signature>();
        governors()
                .limit(Amendment.signaturesNeeded(epoch))
                .forEach(index -> byMember.put(
                        index, world.keys().governanceSigner(index, epoch).sign(epoch.bytesToSign(statement))));
        return CommitteeSignatures.of(byMember);
    }
}
