package granary.testbed.scenario.liar;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.MemberId;
import granary.protocol.verify.Fault;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.byzantine.plan.Tactic;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Attacks follow one another on one network, each from other seats, so nothing that one leaves behind may add up. */
class SuccessiveAttacksTest {
    @Test
    void everyMemberPaysThroughThreeAttacksByTwelveExecutorsInAll() {
        var fixture = AttackFixture.of(1, new NetworkSize(4, 6, 13));
        var voider = new MemberId(2);
        fixture.liars().begin(Tactic.usual(Lie.BAD_ENCODING), voider);

        for (int attack = 0; attack < 3; attack++) {
            List<SimNode> liars = fixture.ledger().execution().subList(4 * attack, 4 * attack + 4);
            liars.forEach(liar -> fixture.liars().begin(Lie.FALSE_ROOT, liar));
            for (int second = 0; second < 6; second++) {
                fixture.everyMemberPays();
                fixture.world().runFor(1000);
            }
            for (SimNode liar : liars) {
                fixture.liars().end(Lie.FALSE_ROOT, liar);
                liar.restart();
            }
            fixture.ledger().awaitReady(liars);
        }

        fixture.everyMemberPays();
        assertThat(fixture.ledger().storage())
                .as("a holder has refuted a false proof")
                .anyMatch(holder ->
                        holder.monitor().blames().stream().anyMatch(blame -> blame.fault() == Fault.NO_MISBEHAVIOUR));
    }
}
