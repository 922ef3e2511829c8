package granary.testbed.scenario.attack;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.message.OperatorMessage.Reported;
import granary.protocol.message.OperatorMessage.StopRequest;
import granary.protocol.recovery.Adoption;
import granary.protocol.recovery.LogReport;
import granary.protocol.recovery.RecoveryPlan;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimRecovery;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** An executor's report outlasts its disk, on which it kept the members' stop (B2200). */
class ForgottenStopTest {
    private final Simulation ledger = Simulation.small(1);
    private final SimWorld world = ledger.world();
    private final List<SimNode> asked = ledger.execution().subList(0, 2);
    private final SimRecovery recovery = new SimRecovery(world, 1);

    ForgottenStopTest() {
        ledger.checkers().chain().allowForks();
        ledger.save(ledger.transfer(0, 1, 5));
        world.allowWaitsOf(30_000);
    }

    @Test
    void noReportProvesAnythingWhileEnoughExecutorsCouldGoOn() {
        world.links().drop(sent -> sent.carries(StopRequest.class) && !asked.contains(sent.to()));

        assertNoReportIsWhole();
    }

    @Test
    void aPeerThatHasGoneMayHaveForgottenTheStop() {
        SimNetwork.Rule leftOut =
                world.links().drop(sent -> sent.carries(StopRequest.class) && !asked.contains(sent.to()));
        world.links()
                .drop(sent -> sent.carries(StopRequest.class)
                        && sent.to().equals(ledger.execution().getLast()));
        world.runFor(1000);
        recovery.ask();
        world.runFor(1000);
        asked.getFirst().crash();
        world.runFor(1000);
        leftOut.lift();

        assertNoReportIsWhole();
    }

    @Test
    void aStopReachesThoseThatWereLeftOutAndOneThatLosesItsDisk() {
        world.links()
                .drop(sent -> sent.carries(StopRequest.class)
                        && !(sent.from() instanceof SimNode)
                        && !asked.contains(sent.to()));
        recovery.ask();
        world.runFor(500);

        asked.getFirst().wipe();
        world.runFor(5000);

        assertThat(ledger.execution()).allMatch(node -> node.status().detail().contains("have stopped this epoch"));
    }

    @Test
    void anExecutorStillPassesTheStopOnAfterARestart() {
        List<SimNode> others = ledger.execution().subList(1, 4);
        recovery.gather(false).orElseThrow();
        ledger.execution().forEach(SimNode::cutPower);
        world.runFor(1000);

        ledger.execution().getFirst().restart();
        others.forEach(SimNode::wipe);
        world.runFor(5000);

        assertThat(others).allMatch(node -> node.status().detail().contains("have stopped this epoch"));
    }

    @Test
    void aPlanFromBeforeTheLedgerWentOnIsRefusedAndANewOneKeepsWhatWasSaved() {
        RecoveryPlan stale = recovery.gather(false).orElseThrow();
        long height = forgetTheStopAndSave();

        var refusing = new TreeSet<Integer>();
        world.links()
                .drop(sent -> sent.message() instanceof Reported answer
                        && answer.report().statement().isRefusal()
                        && refusing.add(answer.report().signer()));
        recovery.submit(stale, world.epoch().execution().nodes());

        assertThat(world.reaches(recovery::hasEnded, 3000)).isFalse();
        assertThat(refusing).containsExactly(0, 1, 2, 3);
        assertThat(new SimRecovery(world, 2).carryOut(false).height()).isGreaterThan(height);
        assertThat(ledger.balance(1)).isEqualTo(TestGenesis.OPENING_BALANCE + 12);
    }

    @Test
    void oneFalseClaimOfAdoptionDoesNotBringAStalePlanBack() {
        Adoption stale = recovery.gather(false).orElseThrow().adoption();
        long height = forgetTheStopAndSave();
        claimFalselyToHaveAdopted(stale);

        Adoption next = new SimRecovery(world, 2).gather(false).orElseThrow().adoption();

        assertThat(next.block().digest())
                .as("the new plan repeats the stale one")
                .isNotEqualTo(stale.block().digest());
        assertThat(next.block().height()).isGreaterThan(height);
    }

    @Test
    void norDoesItIfTheNewPlanMustBeForced() {
        Adoption stale = recovery.gather(false).orElseThrow().adoption();
        long height = forgetTheStopAndSave();
        claimFalselyToHaveAdopted(stale);
        var second = new SimRecovery(world, 2);
        world.runFor(1000);
        ledger.execution().getFirst().crash();
        second.ask();
        world.runFor(1000);
        ledger.execution().getFirst().wipe();

        assertThat(second.gather(false)).isEmpty();
        assertThat(second.lack()).contains("execution:3");
        assertThat(second.carryOut(true).height()).isGreaterThan(height);
        assertThat(ledger.balance(1)).isEqualTo(TestGenesis.OPENING_BALANCE + 12);
    }

    @Test
    void oneFalseClaimOfAdoptionDoesNotBringAnAbandonedPlanBack() {
        claimFalselyToHaveAdopted(recovery.gather(false).orElseThrow().adoption());

        assertThat(new SimRecovery(world, 2).gather(false).orElseThrow().repeatsARound())
                .isFalse();
    }

    private void assertNoReportIsWhole() {
        var reports = new ArrayList<LogReport>();
        world.links()
                .drop(sent -> sent.message() instanceof Reported answer
                        && reports.add(answer.report().statement()));

        for (int poll = 0; poll < 4; poll++) {
            recovery.ask();
            world.runFor(500);
        }

        assertThat(reports).isNotEmpty().noneMatch(LogReport::whole);
    }

    private void claimFalselyToHaveAdopted(Adoption stale) {
        SimNode liar = ledger.execution().getLast();
        liar.markFaulty();
        world.links().rewrite(sent -> {
            if (!sent.from().equals(liar) || !(sent.message() instanceof Reported honest)) {
                return sent.message();
            }
            LogReport truth = honest.report().statement();
            var lie = new LogReport(
                    truth.opening(),
                    truth.round(),
                    truth.base(),
                    true,
                    stale.round(),
                    stale.block().digest());
            return new Reported(honest.request(), liar.identity().signed(lie), stale.block(), stale.members());
        });
    }

    private long forgetTheStopAndSave() {
        ledger.execution().forEach(SimNode::crash);
        world.runFor(1000);
        ledger.execution().forEach(SimNode::wipe);
        return ledger.awaitReady().save(ledger.transfer(2, 1, 7)).height();
    }
}
