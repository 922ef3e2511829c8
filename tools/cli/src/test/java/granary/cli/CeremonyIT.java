package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.terminal.ExitCode;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.runtime.disk.Folders;
import granary.testbed.bench.fault.DiskImage;
import granary.testkit.Slow;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Four members, each with a folder of its own, found a network and run it as docs/operations.md tells them to. */
@Timeout(600)
@Slow(seconds = 150)
class CeremonyIT {
    /** In the order in which they are numbered. Each has one node of each layer, and two accounts. */
    private static final List<String> MEMBERS = List.of("bank", "exchange", "mill", "silo");

    private static final Duration TIMEOUT = Duration.ofSeconds(150);

    @TempDir
    Path root;

    private final Map<NodeId, Process> running = new TreeMap<>();
    /** Below the ports that the kernel hands to callers, and above those of local networks. */
    private int lastPort = ThreadLocalRandom.current().nextInt(16_384, 32_000);

    @AfterEach
    void endWhatStillRuns() {
        running.values().forEach(process -> process.destroyForcibly().onExit().join());
    }

    @Test
    void fourMembersFoundANetworkSettleATransferAndRecoverTheirOrderers() throws Exception {
        holdCeremony();
        for (int member = 0; member < MEMBERS.size(); member++) {
            for (Layer layer : Layer.values()) {
                var node = new NodeId(layer, member);
                makeFolder("create", node);
                start(node);
            }
        }
        // This takes a minute of ledger time, so it runs beside the next steps, none of which touches a storage node.
        CompletableFuture<JsonNode> confirmed =
                CompletableFuture.supplyAsync(() -> granary("status --confirm --dir ~/silo"));
        assertThat(awaitReady().valueStream().mapToLong(CeremonyIT::diskLosses)).containsOnly(0L);

        membersSpendWithTheirOwnKeysAlone();
        whatTwoMembersMustSignGoesFromFolderToFolder();
        aGatewaysFolderHasNoVote();
        aMembersObserverReadsForItAndDoesNothingElse();
        aLostMachineIsReplaced(NodeId.ordering(1));
        aRestoredOrdererIsFenced(NodeId.ordering(2));
        assertThat(confirmed.join().get("nodes").valueStream())
                .filteredOn(node -> node.get("layer").asString().equals("storage"))
                .hasSize(MEMBERS.size())
                .extracting(node -> node.get("state").asString())
                .isSubsetOf("ready", "refilling");
        halfTheOrderersLoseTheirDisks();
        threeOrderersLoseDataOrMarks();
        aRecoveryCanExpelAnOrdererAndChangeNothingElse();
        assertThat(transfer("silo", "--from 3 --to 2 --amount 1", ExitCode.DONE))
                .isEqualTo("settled");
        assertThat(granary("audit --timeout 150 --dir ~/mill").get("ok").asBoolean())
                .isTrue();

        for (NodeId node : List.copyOf(running.keySet())) {
            stop(node);
        }
    }

    @Test
    void oneMemberMayOwnALayerOnlyInADeclaredTrial() throws IOException {
        Files.writeString(root.resolve("assets.csv"), "code,currency,scale,issuer\nEUR,euro,0,0\n");
        Files.writeString(root.resolve("accounts.csv"), "serial,asset,balance\n0,EUR,1\n");
        String offline = granary("charter key ~/offline.key").get("key").asString();
        granary(
                "ceremony init --network n --member bank --dir ~/bank --assets ~/assets.csv --accounts ~/accounts.csv --governance-key "
                        + offline
                        + IntStream.range(0, 12)
                                .mapToObj(node ->
                                        " --node %s=127.0.0.1:%d".formatted(Layer.values()[node % 3], 7000 + node))
                                .collect(Collectors.joining()));
        String assemble = "ceremony assemble ~/bank/description.json --out ~/public";

        assertThat(granary(assemble, ExitCode.BAD_INPUT).toString()).contains("bank owns 4 of the 4 ordering nodes");
        assertThat(root.resolve("public")).doesNotExist();
        String hash = granary(assemble + " --trial").get("hash").asString();
        assertThat(granary("ceremony sign ~/public/genesis.json --dir ~/bank --hash " + hash)
                        .toString())
                .contains("TRIAL");
        assertThat(root.resolve("public/genesis.json")).content().contains("\"trial\" : true", offline);
        assertThat(root.resolve("bank.governance.key")).doesNotExist();
        assertThat(new Terminal(root)
                        .offline("verify ~/assets.csv --genesis ~/public/genesis.json")
                        .err())
                .contains("TRIAL");
    }

    private void holdCeremony() throws IOException {
        String farmersKey = granary("ceremony key ~/farmer.key").get("key").asString();
        Files.writeString(
                root.resolve("accounts.csv"),
                "serial,asset,balance,keys\n0,EUR@bank,1000,\n1,EUR@bank,50," + farmersKey + "\n");
        for (String member : MEMBERS) {
            Files.writeString(
                    root.resolve("assets.csv"),
                    "code,currency,scale,issuer,held_by_others\nEUR,euro,0,0," + (member.equals("bank") ? 3150 : 0)
                            + "\n");
            String nodes = Stream.of(Layer.values())
                    .map(layer -> " --node %s=127.0.0.1:%d".formatted(layer, freePort()))
                    .collect(Collectors.joining());
            granary(
                    "ceremony init --network harvest --assets ~/assets.csv --accounts ~/accounts.csv --member %s --dir ~/%s%s"
                            .formatted(member, member, nodes));
        }
        granary("ceremony assemble --out ~/public"
                + MEMBERS.stream().map(" ~/%s/description.json"::formatted).collect(Collectors.joining()));

        granary("ceremony sign ~/public/genesis.json --hash 00 --dir ~/bank", ExitCode.REFUSED);
        for (String member : MEMBERS) {
            granary("ceremony join ~/public/genesis.json --dir ~/" + member, ExitCode.BAD_INPUT);
            JsonNode seen = granary("ceremony inspect ~/public/genesis.json --dir ~/" + member);
            granary("ceremony sign ~/public/genesis.json --hash %s --dir ~/%s"
                    .formatted(seen.get("hash").asString(), member));
            granary("ceremony gather ~/public/genesis.json ~/%s/signature.json".formatted(member));
        }
        MEMBERS.forEach(member -> granary("ceremony join ~/public/genesis.json --dir ~/" + member));
    }

    private void membersSpendWithTheirOwnKeysAlone() {
        assertThat(transfer("bank", "--from 0 --to 2 --amount 300 --receipt ~/receipt.json", ExitCode.DONE))
                .isEqualTo("settled");
        granary("verify ~/receipt.json --genesis ~/public/genesis.json");
        assertThat(transfer("mill", "--from 0 --to 2 --amount 1", ExitCode.REFUSED))
                .startsWith("refused");
        assertThat(transfer("bank", "--from 4 --to 2 --amount 1", ExitCode.REFUSED))
                .startsWith("refused");
        assertThat(transfer("bank", "--from 4 --to 2 --amount 20 --key ~/farmer.key", ExitCode.DONE))
                .isEqualTo("settled");
        assertThat(granary("balance 2 --timeout 150 --dir ~/bank")
                        .get("balance")
                        .asLong())
                .isEqualTo(1320);
    }

    private void whatTwoMembersMustSignGoesFromFolderToFolder() {
        String bank = " --timeout 150 --dir ~/bank";
        String mill = " --timeout 150 --dir ~/mill";
        granary("asset define USD@0 --currency dollars --scale 2 --issuer 0 --powers consent,freeze" + bank);
        assertThat(granary("asset show USD@0" + mill).get("powers")).hasToString("[\"consent\",\"freeze\"]");
        granary("account open --asset USD@0" + mill, ExitCode.BAD_INPUT);
        granary("asset consent give USD@0 --member 2" + bank);
        long cash =
                granary("account open --asset USD@0" + mill).at("/accounts/0").asLong();
        granary("asset issue USD@0 --amount 9 --to " + cash + mill, ExitCode.BAD_INPUT);
        granary("account close " + cash + bank, ExitCode.BAD_INPUT);
        granary("account freeze " + cash + bank);
        granary("asset issue USD@0 --amount 9 --to " + cash + bank, ExitCode.REFUSED);
        granary("account thaw " + cash + bank);
        granary("asset issue USD@0 --amount 9 --to " + cash + bank);

        granary("asset redeem USD@0 --amount 2.50 --draft ~/redeem.json --from " + cash + mill);
        granary("trade sign ~/redeem.json --yes --dir ~/mill");
        granary("trade submit ~/redeem.json" + mill, ExitCode.UNKNOWN);
        granary("trade sign ~/redeem.json --yes --dir ~/bank");
        granary("trade submit ~/redeem.json" + mill);

        assertThat(granary("balance " + cash + mill).get("balance").asLong()).isEqualTo(650);
    }

    private void aGatewaysFolderHasNoVote() throws IOException {
        copy("bank", "gateway", "member.key", "accounts.key", "genesis.json");

        for (String kind : List.of("charter", "recovery")) {
            String hash = granary("%s draft --dir ~/gateway --out ~/%s.json".formatted(kind, kind))
                    .get("hash")
                    .asString();
            String sign = "%s sign ~/%s.json --hash %s --dir ~/".formatted(kind, kind, hash);
            assertThat(granary(sign + "gateway", ExitCode.BAD_INPUT).toString()).contains("no member's governance key");
            granary(sign + "bank");
        }
    }

    private void aMembersObserverReadsForItAndDoesNothingElse() throws IOException {
        copy("mill", "reader", "observer.key", "genesis.json");
        String reader = " --timeout 150 --dir ~/reader";

        JsonNode feed = granary("feed" + reader);
        assertThat(feed.get("member").asInt()).isEqualTo(MEMBERS.indexOf("mill"));
        assertThat(feed.get("entries")).isNotEmpty();
        for (String command :
                List.of("transfer --from 2 --to 0 --amount 1 --key ~/mill/accounts.key", "account freeze 2")) {
            assertThat(granary(command + reader, ExitCode.BAD_INPUT).toString()).contains("observer");
        }
        for (String command : List.of(
                "charter submit ~/charter.json", "recovery enact ~/recovery.json", "gateway token create viewer")) {
            assertThat(granary(command + " --dir ~/reader", ExitCode.BAD_INPUT).toString())
                    .contains("observer");
        }
    }

    private void copy(String member, String folder, String... files) throws IOException {
        Path copy = Files.createDirectory(
                root.resolve(folder),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        for (String file : files) {
            Files.copy(root.resolve(member).resolve(file), copy.resolve(file));
        }
    }

    private void aLostMachineIsReplaced(NodeId orderer) throws IOException {
        running.remove(orderer).destroyForcibly().onExit().join();
        Folders.delete(home(orderer));

        makeFolder("replace", orderer);
        start(orderer);

        assertThat(diskLosses(awaitReady().get(orderer.index()))).isOne();
    }

    private void aRestoredOrdererIsFenced(NodeId orderer) throws IOException, InterruptedException {
        stop(orderer);
        String config = " --config " + home(orderer).resolve("node.toml");
        granary("node fence ordering:0" + config, ExitCode.BAD_INPUT);
        granary("node fence " + orderer + config);
        start(orderer);

        assertThat(diskLosses(awaitReady().get(orderer.index()))).isOne();
    }

    private void halfTheOrderersLoseTheirDisks() throws IOException, InterruptedException {
        List<NodeId> orderers = IntStream.range(0, 4).mapToObj(NodeId::ordering).toList();
        List<NodeId> lost = orderers.subList(0, 2);
        for (NodeId orderer : lost) {
            stop(orderer);
            DiskImage.copy(home(orderer).resolve("data"), home(orderer).resolve("backup"));
            start(orderer);
        }
        assertThat(transfer("silo", "--from 3 --to 2 --amount 1", ExitCode.DONE))
                .isEqualTo("settled");
        awaitReady();
        for (NodeId orderer : orderers) {
            stop(orderer);
            if (lost.contains(orderer)) {
                DiskImage.delete(home(orderer).resolve("data"));
                DiskImage.copy(home(orderer).resolve("backup"), home(orderer).resolve("data"));
            }
            if (orderer.equals(lost.getLast())) {
                DiskImage.delete(home(orderer).resolve("mark"));
            }
            start(orderer);
        }
        recover("first", "");
        awaitReady();
        aPlanDoesNotClearTheSameLossAgain(lost.getLast());
    }

    private void aPlanDoesNotClearTheSameLossAgain(NodeId orderer) throws IOException, InterruptedException {
        stop(orderer);
        DiskImage.delete(home(orderer).resolve("mark"));
        DiskImage.delete(home(orderer).resolve("data"));
        DiskImage.copy(home(orderer).resolve("backup"), home(orderer).resolve("data"));
        start(orderer);
        granary("recovery enact ~/first-plan.json --dir ~/mill");
        assertThat(diskLosses(awaitReady().get(orderer.index()))).isPositive();
    }

    /** The first two go back to their backups, and the third loses only its mark. */
    private void threeOrderersLoseDataOrMarks() throws IOException, InterruptedException {
        List<NodeId> orderers = IntStream.range(0, 4).mapToObj(NodeId::ordering).toList();
        for (NodeId orderer : orderers) {
            stop(orderer);
        }
        for (NodeId orderer : orderers.subList(0, 2)) {
            DiskImage.delete(home(orderer).resolve("data"));
            DiskImage.copy(home(orderer).resolve("backup"), home(orderer).resolve("data"));
        }
        DiskImage.delete(home(orderers.get(2)).resolve("mark"));
        for (NodeId orderer : orderers) {
            start(orderer);
        }
        recover("second", "");
        awaitReady();
    }

    private void aSignerIsWarnedOfAKeyInItsNameThatItsFolderLacks() throws IOException {
        String key = granary("charter newcomer ordering:2 --dir ~/mill --address 127.0.0.1:1 --out ~/stranger.json")
                .get("key")
                .asString();
        Files.delete(root.resolve("mill/nodes/" + key + ".key"));
        granary("charter draft --dir ~/bank --newcomer ~/stranger.json --out ~/strange.json");
        String hash = granary("recovery draft --dir ~/bank --amendment ~/strange.json --out ~/strange-stop.json")
                .get("hash")
                .asString();

        for (String step : List.of("read", "sign --hash " + hash)) {
            JsonNode told = granary("recovery " + step + " ~/strange-stop.json --dir ~/mill");
            assertThat(told.path("warnings").toString()).contains("ordering:2 is said to be yours");
            assertThat(told.path("changes").toString()).contains(key);
        }
    }

    private void aRecoveryCanExpelAnOrdererAndChangeNothingElse() throws IOException {
        granary("charter draft --dir ~/mill --expel storage:1 --out ~/holder.json");
        granary("recovery draft --dir ~/mill --amendment ~/holder.json --out ~/none.json", ExitCode.REFUSED);
        assertThat(root.resolve("none.json")).doesNotExist();
        aSignerIsWarnedOfAKeyInItsNameThatItsFolderLacks();

        granary("charter draft --dir ~/mill --expel ordering:1 --out ~/orderer.json");
        recover("third", " --amendment ~/orderer.json");

        granary("charter draft --dir ~/silo --expel ordering:2 --out ~/one-too-many.json", ExitCode.REFUSED);
    }

    /** The exchange takes no part. */
    private void recover(String name, String draftOptions) {
        String stop = "~/" + name + "-stop.json";
        String plan = "~/" + name + "-plan.json";
        String stopping = "recovery stop %s --dir ~/mill --without execution:1 --out %s".formatted(stop, plan);
        String enacting = "recovery enact %s --dir ~/silo".formatted(plan);
        agree(stop, granary("recovery draft --dir ~/mill --out " + stop + draftOptions), stopping);
        granary("recovery enact --dir ~/mill " + stop, ExitCode.BAD_INPUT);
        agree(plan, granary(stopping), enacting);
        granary(enacting);
    }

    private void agree(String file, JsonNode drafted, String nextStep) {
        granary("recovery sign %s --dir ~/bank --hash 00".formatted(file), ExitCode.REFUSED);
        for (String member : List.of("bank", "mill", "silo")) {
            granary(nextStep, ExitCode.REFUSED);
            granary("recovery sign %s --dir ~/%s --hash %s"
                    .formatted(file, member, drafted.get("hash").asString()));
        }
    }

    private void makeFolder(String verb, NodeId node) {
        granary("node %s %s --shared-machine --dir ~/%s --out %s"
                .formatted(verb, node, MEMBERS.get(node.index()), home(node)));
    }

    /** Through the launcher of a release, so the process that is signalled must be the node itself. */
    private void start(NodeId node) throws IOException {
        var command = new ProcessBuilder(
                Path.of(System.getProperty("granary.root"), "scripts", "launch").toString(),
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                System.getProperty("java.class.path"),
                root.resolve("jvm").toString(),
                "node",
                "run",
                "--config",
                home(node).resolve("node.toml").toString());
        running.put(
                node,
                command.redirectErrorStream(true)
                        .redirectOutput(log(node).toFile())
                        .start());
    }

    private void stop(NodeId node) throws InterruptedException {
        Process process = running.get(node);
        process.destroy();

        assertThat(process.waitFor(TIMEOUT)).isTrue();
        assertThat(process.exitValue()).isZero();
        assertThat(log(node)).content().contains(node + " has stopped");
    }

    /** Each round of questions takes a handshake with every node, so it needs no pause. */
    private JsonNode awaitReady() {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (true) {
            JsonNode nodes = granary("status --metrics --dir ~/exchange").get("nodes");
            if (nodes.valueStream()
                    .allMatch(node -> node.get("state").asString().equals("ready"))) {
                return nodes;
            }
            assertThat(System.nanoTime() - deadlineNanos).as("%s", nodes).isNegative();
        }
    }

    private static long diskLosses(JsonNode node) {
        return node.get("metrics").path("disk_losses").asLong(0);
    }

    private Path home(NodeId node) {
        return root.resolve(node.layer() + "-" + node.index());
    }

    private Path log(NodeId node) {
        return home(node).resolve("log");
    }

    private int freePort() {
        while (true) {
            try (var socket = new ServerSocket(++lastPort, 1, InetAddress.getLoopbackAddress())) {
                return socket.getLocalPort();
            } catch (IOException inUse) {
                assertThat(lastPort).isLessThan(32_768);
            }
        }
    }

    private String transfer(String member, String options, int exitCode) {
        return granary("transfer --timeout 150 --dir ~/" + member + " " + options, exitCode)
                .get("outcome")
                .asString();
    }

    private JsonNode granary(String line) {
        return granary(line, ExitCode.DONE);
    }

    private JsonNode granary(String line, int expectedExitCode) {
        var out = new StringWriter();
        var err = new StringWriter();
        int exitCode = Granary.commandLine()
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute((line.replace("~", root.toString()) + " --json").split(" "));
        assertThat(exitCode).as("%s: %s%s", line, out, err).isEqualTo(expectedExitCode);
        return JsonMapper.shared().readTree(out.toString());
    }
}
