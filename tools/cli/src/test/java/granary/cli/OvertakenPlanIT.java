package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.terminal.ExitCode;
import granary.localnet.LocalNetwork;
import granary.member.charter.RecoveryDraft;
import granary.testkit.Slow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A recovery's exit codes, when another plan has overtaken its own or a file cannot be written. */
@Slow
@Timeout(900)
class OvertakenPlanIT {
    private static final int LONGEST_PATH = 4095;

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

    /** B2395. */
    @Test
    void aStopThatCannotWriteItsPlanDoesNotSayThatNothingWasSent(@TempDir Path dir) throws Exception {
        try (var ledger = new OldLedger(dir)) {
            Terminal granary = ledger.granary;
            ledger.up();
            Path stop = granary.dir().resolve("stop.json");
            granary.offline("recovery draft --out %s", stop).done();
            signByAll(granary, stop);
            granary.run("recovery stop %s --out %s", stop, stop).wasBadInput("exists already");

            granary.run("recovery stop %s --out %s/p", stop, folderWithNoRoom(dir))
                    .wasStoppedInDoubt("cannot write", "may have taken this step");

            granary.run("recovery stop %s --out ~/repeated-plan.json", stop).done();
        }
    }

    /** It stands for a full disk: a short name in it passes every check, but the path of a temporary file is too long. */
    private static Path folderWithNoRoom(Path dir) throws IOException {
        Path folder = dir;
        while (folder.toString().length() < LONGEST_PATH - 13) {
            folder = folder.resolve("f".repeat(10));
        }
        return Files.createDirectories(folder);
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

    static void signByAll(Terminal granary, Path file) {
        try (LocalNetwork network = LocalNetwork.open(granary.dir())) {
            RecoveryDraft draft = RecoveryDraft.read(file, network.genesis());
            network.keys()
                    .signedByAll(draft.epoch(), draft, RecoveryDraft::signedWith)
                    .write(file);
        }
    }
}
