package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.localnet.LocalNetwork;
import granary.localnet.NetworkPlan;
import granary.member.ceremony.FinalitySurveyFile;
import granary.member.ceremony.RecoveryReportFile;
import granary.member.node.NodeConfig;
import granary.member.node.ProductionNode;
import granary.member.node.RecoveryNote;
import granary.ordering.vote.FinalitySurvey;
import granary.ordering.vote.JointRecovery.Report;
import granary.protocol.chain.BlockHeader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.genesis.NodeId;
import granary.protocol.mark.StampRange;
import granary.protocol.message.OperatorMessage.LastFinal;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.NodeMachine;
import granary.protocol.port.VoteMark.Stamp;
import granary.runtime.NodeFiles;
import granary.runtime.NodeHost;
import granary.runtime.SetupException;
import granary.runtime.disk.DiskFailedException;
import granary.runtime.disk.Folders;
import granary.runtime.disk.ReadOnlyDisk;
import granary.runtime.disk.VoteMarkFile;
import granary.testbed.bench.fault.DiskImage;
import granary.testkit.Slow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three of four orderers have lost their marks, and {@code node recover} is cut short or abandoned on the whole one. */
@Slow
class InterruptedRecoveryTest {
    private static final NodeId WHOLE = NodeId.ordering(3);

    private final Terminal granary;
    private final LocalNetwork network;
    private final NodeFiles files;

    InterruptedRecoveryTest(@TempDir Path dir) throws IOException {
        granary = new Terminal(dir);
        network = LocalNetwork.create(dir, new NetworkPlan(NetworkPlan.Size.SMALL, 1, 1, NetworkPlan.Signing.SHARED));
        files = NodeConfig.read(network.configFile(WHOLE)).files();
        for (NodeId orderer : network.genesis().ordering().nodesExcept(WHOLE)) {
            Files.delete(NodeConfig.read(network.configFile(orderer)).files().voteMarkFile(orderer));
        }
    }

    @AfterEach
    void close() {
        network.close();
    }

    /** A folder in the place of a file stops the command just before it would write that file. */
    @ParameterizedTest(name = "at {0}, after an earlier recovery: {1}")
    @CsvSource({
        "data/recovered, false",
        "data/recovered.partial, true",
        "mark/ordering-3.recovered.partial, false",
        "mark/ordering-3.recovered.partial, true"
    })
    void itCanBeRunAgainIfANoteWasNotWritten(String obstacle, boolean recoveredBefore) throws IOException {
        var note = new RecoveryNote(files, WHOLE);
        if (recoveredBefore) {
            note.write();
        }
        reportAndSurvey();
        Path old = files.dataDir().resolveSibling("old");
        DiskImage.copy(files.dataDir(), old);
        Path inTheWay = Files.createDirectory(files.dataDir().resolveSibling(obstacle));
        recover().wasBadInput("cannot", "recovered");
        Files.delete(inTheWay);

        note.requireInData();
        recover().done();

        note.requireInData();
        Folders.delete(files.dataDir());
        Files.move(old, files.dataDir());
        assertThatThrownBy(note::requireInData).isInstanceOf(SetupException.class);
    }

    @Test
    void itCanBeRunAgainIfTheMarkWasNotWrittenButNotOnceItWas() {
        reportAndSurvey();
        VoteMarkFile mark = files.voteMark(network.genesis().network(), WHOLE);
        recover().done();
        Stamp recovered = mark.read();
        mark.write(Stamp.FIRST);

        recover().done();

        assertThat(mark.read()).isEqualTo(recovered);
        recover().wasBadInput("since its report");
    }

    /** Recovered orderers may be a quorum, which would carry out the abandoned plan as soon as they were started. */
    @Test
    void aNewReportLeavesARecoveredOrdererAsOneThatHasLostData() {
        reportAndSurvey();
        recover().done();
        assertThat(markVouchesForData()).isTrue();

        reportAndSurvey();

        assertThat(markVouchesForData()).isFalse();
        recover().done();
        assertThat(markVouchesForData()).isTrue();
    }

    @Test
    void aReportCancelsTheRecoveryWhileTheMarkIsNotMountedAndARebootDoesNotUndoThat() throws IOException {
        reportAndSurvey();
        recover().done();
        VoteMarkFile mark = files.voteMark(network.genesis().network(), WHOLE);
        Stamp recovered = Objects.requireNonNull(mark.read());

        reportWithoutMark();

        assertThat(markVouchesForData()).isFalse();
        // The mark is current again, as it is on a machine that remembers nothing.
        mark.write(recovered);
        assertThat(markVouchesForData()).isFalse();
    }

    @Test
    void aReportOnOtherDataCancelsTheRecovery() throws IOException {
        recoverAndSwapInOlderData();
        Files.delete(files.voteMarkFile(WHOLE).resolveSibling("ordering-3.recovered"));

        reportAndSurvey();

        putRecoveredDataBack();
        assertThat(markVouchesForData()).isFalse();
    }

    @Test
    void aReportOnOtherDataCancelsTheRecoveryEvenWhileTheMarkIsNotMounted() throws IOException {
        recoverAndSwapInOlderData();

        reportWithoutMark();

        putRecoveredDataBack();
        assertThat(markVouchesForData())
                .as("whether a start would carry out the plan")
                .isFalse();
    }

    /** No note can follow one with the highest number, which stands in for a {@code /dev/shm} that is read-only. */
    @Test
    void aReportThatCannotReplaceTheMachinesNoteIsRefused() throws IOException {
        var mark = new LayoutWriter().put(Stamp.FIRST).i64(Long.MAX_VALUE - 1);
        var checksum = new CRC32C();
        checksum.update(mark.toArray());
        Files.write(
                files.voteMarkFile(WHOLE), mark.i32((int) checksum.getValue()).toArray());
        recoverAndSwapInOlderData();

        withoutMark(() -> report("~/again.json").wasBadInput("Make /dev/shm writable"));

        assertThat(granary.dir().resolve("again.json")).doesNotExist();
        reboot();
    }

    @Test
    void aReportSaysThatItCancelledARecoveryAlsoWhenItFailsOrPrintsJson() {
        reportAndSurvey();
        recover().done();
        report("~/0.json/beneath-a-file").wasBadInput("The earlier recovery is cancelled");

        reportAndSurvey();
        recover().done();
        assertThat(report("~/again.json").done().get("cancelled_recovery").asBoolean())
                .isTrue();
    }

    /** The refused command has put a stand-in in the place of the mark. */
    @Test
    void aRefusedRecoveryWithoutTheMarkDoesNotHideTheEarlierOneFromTheNextReport() throws IOException {
        recoverAndSwapInOlderData();

        withoutMark(() -> {
            recover().wasBadInput("since its report");
            reportAndSurvey();
        });

        putRecoveredDataBack();
        assertThat(markVouchesForData()).isFalse();
    }

    @ParameterizedTest(name = "the reboot is before the report: {0}")
    @ValueSource(booleans = {false, true})
    void aRebootDoesNotLetAnOrdererCarryOutARecoveryThatWasCancelledOnOtherFolders(boolean before) throws IOException {
        recoverAndSwapInOlderData();
        if (before) {
            reboot();
        }
        reportWithoutMark();
        if (!before) {
            reboot();
        }
        putRecoveredDataBack();

        assertThatThrownBy(this::start).isInstanceOf(SetupException.class).hasMessageContaining("does not remember");

        reportAndSurvey();
        start();
        assertThat(markVouchesForData()).isFalse();
    }

    @Test
    void afterARebootTheOperatorCanSayThatTheRecoveryStands() throws IOException {
        reportAndSurvey();
        recover().done();
        start();
        reboot();
        Path guard = files.voteMarkFile(WHOLE).resolveSibling("ordering-3.guard");
        assertThatThrownBy(this::start).hasMessageContaining("delete " + guard);

        Files.delete(guard);

        start();
        assertThat(markVouchesForData()).isTrue();
    }

    @Test
    void onceTheOrdererHasRunNeitherAReportWithoutItsMarkNorARebootAffectsIt() throws IOException {
        recoverAndSwapInOlderData();
        VoteMarkFile mark = files.voteMark(network.genesis().network(), WHOLE);
        var voted = new Stamp(7, 1);
        mark.write(voted);

        reportWithoutMark();

        assertThat(mark.read()).isEqualTo(voted);
        putRecoveredDataBack();
        reboot();
        start();
    }

    @Test
    void aRunningOrdererDoesNotTakeUpDataFromBeforeTheRecoveryButResumesOnItsOwn() throws Exception {
        recoverAndSwapInOlderData();
        Path old = Files.move(files.dataDir(), files.dataDir().resolveSibling("old"));
        Files.move(files.dataDir().resolveSibling("aside"), files.dataDir());
        var attempts = new LinkedBlockingQueue<String>();

        try (var _ = runAndTell(attempts)) {
            assertThat(attempts.poll(1, TimeUnit.MINUTES)).isEqualTo("runs");
            Path own = Files.move(files.dataDir(), files.dataDir().resolveSibling("own"));
            Files.move(old, files.dataDir());
            assertThat(attempts.poll(1, TimeUnit.MINUTES)).contains("is from before the last 'node recover'");

            Files.move(files.dataDir(), old);
            Files.move(own, files.dataDir());
            String next = attempts.poll(1, TimeUnit.MINUTES);
            while (next != null && next.contains("is from before")) {
                next = attempts.poll(1, TimeUnit.MINUTES);
            }
            assertThat(next).isEqualTo("runs");
        }
    }

    @Test
    void anOrdererWhoseFilesAreDeletedUnderItGoesOnAndCanStartAgain() throws Exception {
        reportAndSurvey();
        recover().done();
        var attempts = new LinkedBlockingQueue<String>();

        try (var _ = runAndTell(attempts)) {
            assertThat(attempts.poll(1, TimeUnit.MINUTES)).isEqualTo("runs");
            Path deleted = Files.createDirectory(files.dataDir().resolveSibling("deleted"));
            for (String name : List.of("recovered", "lock", "db")) {
                Files.move(files.dataDir().resolve(name), deleted.resolve(name));
            }

            assertThat(attempts.poll(1, TimeUnit.MINUTES)).isEqualTo("runs");
            assertThat(files.dataDir().resolve("lock")).exists();
            Files.delete(files.dataDir().resolve("lock"));
            assertThatThrownBy(() ->
                            ReadOnlyDisk.open(files.dataDir().resolve("db")).close())
                    .hasMessageContaining("a node is running");
        }
        start();
    }

    /** Runs the orderer, and tells for each incarnation whether it runs, or why not. */
    private NodeHost runAndTell(Queue<String> attempts) {
        var orderer = ProductionNode.machine(files.identity(), NodeConfig.read(network.configFile(WHOLE)));
        BiFunction<Host, Disk, NodeMachine> watched = (host, disk) -> {
            try {
                NodeMachine machine = orderer.apply(host, disk);
                attempts.add("runs");
                return machine;
            } catch (DiskFailedException e) {
                attempts.add(String.valueOf(e.getMessage()));
                throw e;
            }
        };
        return NodeHost.start(files.identity(), files.dataDir(), watched, e -> attempts.add("ends: " + e));
    }

    /** Makes the checks that precede a start. */
    private void start() {
        var _ = ProductionNode.machine(files.identity(), NodeConfig.read(network.configFile(WHOLE)));
    }

    private void reboot() throws IOException {
        String notes = "granary-vote-mark-" + network.genesis().network() + "-*";
        try (var remembered = Files.newDirectoryStream(Path.of("/dev/shm"), notes)) {
            for (Path note : remembered) {
                Files.delete(note);
            }
        }
    }

    private void recoverAndSwapInOlderData() throws IOException {
        reportAndSurvey();
        Path old = files.dataDir().resolveSibling("old");
        DiskImage.copy(files.dataDir(), old);
        recover().done();
        Files.move(files.dataDir(), files.dataDir().resolveSibling("aside"));
        Files.move(old, files.dataDir());
    }

    private void putRecoveredDataBack() throws IOException {
        Folders.delete(files.dataDir());
        Files.move(files.dataDir().resolveSibling("aside"), files.dataDir());
    }

    private void reportWithoutMark() throws IOException {
        withoutMark(this::reportAndSurvey);
    }

    private void withoutMark(Runnable commands) throws IOException {
        Path folder = files.voteMarkFile(WHOLE).resolveSibling("");
        Path unmounted = Files.move(folder, folder.resolveSibling("unmounted"));
        Files.createDirectory(folder);
        commands.run();
        Folders.delete(folder);
        Files.move(unmounted, folder);
    }

    private boolean markVouchesForData() {
        try (var disk = ReadOnlyDisk.open(Objects.requireNonNull(ReadOnlyDisk.databaseIn(files.dataDir())))) {
            return StampRange.on(disk)
                    .admits(files.voteMark(network.genesis().network(), WHOLE).read());
        }
    }

    private void reportAndSurvey() {
        var reports = new ArrayList<Report>();
        for (NodeId orderer : network.genesis().ordering().nodes()) {
            Path file = granary.dir().resolve(orderer.index() + ".json");
            granary.offline("node report --config %s --out %s", network.configFile(orderer), file)
                    .done();
            reports.add(RecoveryReportFile.read(network.genesis(), Instant.now(), file));
        }
        var seen = new LastFinal(0, 0, BlockHeader.first(network.genesis()).digest(), true);
        var answers = new TreeMap<NodeId, LastFinal>();
        network.genesis().execution().nodes().forEach(node -> answers.put(node, seen));
        FinalitySurveyFile.write(
                network.genesis(),
                reports,
                new FinalitySurvey(answers, null),
                Instant.now(),
                granary.dir().resolve("survey.json"));
    }

    private Terminal.Ended report(String out) {
        return granary.offline("node report --config %s --out " + out, network.configFile(WHOLE));
    }

    private Terminal.Ended recover() {
        return granary.offline(
                "node recover --config %s --survey ~/survey.json ~/0.json ~/1.json ~/2.json ~/3.json",
                network.configFile(WHOLE));
    }
}
