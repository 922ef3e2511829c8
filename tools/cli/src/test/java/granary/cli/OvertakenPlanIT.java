package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.terminal.ExitCode;
import granary.localnet.LocalNetwork;
import granary.member.charter.RecoveryDraft;
import granary.testkit.Slow;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Members sign two plans for one epoch, and only one can begin the next. */
@Slow
@Timeout(900)
class OvertakenPlanIT {
    @Test
    void onlyThePlanThatBeganTheEpochIsCalledEnacted(@TempDir Path dir) throws Exception {
        try (var ledger = new OldLedger(dir)) {
            Terminal granary = ledger.granary;
            ledger.up();
            Path overtaken = signedPlan(granary, "first");
            Path later = signedPlan(granary, "second");

            granary.run("recovery enact %s", later).done();

            assertThat(granary.run("recovery enact %s", overtaken)
                            .json(ExitCode.REFUSED)
                            .get("error")
                            .asString())
                    .contains("has ended without it");
            granary.run("recovery enact %s", later).done();
        }
    }

    private static Path signedPlan(Terminal granary, String name) {
        Path stop = granary.dir().resolve(name + "-stop.json");
        Path plan = granary.dir().resolve(name + "-plan.json");
        granary.offline("recovery draft --out %s", stop).done();
        signByAll(granary, stop);
        granary.run("recovery stop %s --out %s", stop, plan).done();
        signByAll(granary, plan);
        return plan;
    }

    private static void signByAll(Terminal granary, Path file) {
        try (LocalNetwork network = LocalNetwork.open(granary.dir())) {
            RecoveryDraft draft = RecoveryDraft.read(file, network.genesis());
            network.keys()
                    .signedByAll(draft.epoch(), draft, RecoveryDraft::signedWith)
                    .write(file);
        }
    }
}
