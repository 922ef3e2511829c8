package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.terminal.ExitCode;
import granary.client.GranaryClient;
import granary.client.peer.ExecutorSelector;
import granary.localnet.LocalNetwork;
import granary.localnet.NodeProgram;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signer;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Signed;
import granary.protocol.message.Message;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.OperatorMessage;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.NodeMachine;
import granary.protocol.register.Account;
import granary.protocol.state.Attestation;
import granary.protocol.transaction.TransactionId;
import granary.protocol.verify.Verifier;
import granary.runtime.ClientRuntime;
import granary.runtime.DirectorySource;
import granary.runtime.KeyFile;
import granary.runtime.NodeHost;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What a member does from the command line, against one small network of real processes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(600)
class MemberCommandsIT {
    private static final Duration TIMEOUT = Duration.ofSeconds(150);

    private Path dir;
    private LocalNetwork network;

    private record Run(int exitCode, String out, String err) {
        JsonNode json(int expectedExitCode) {
            assertThat(exitCode).as(out + err).isEqualTo(expectedExitCode);
            return JsonMapper.shared().readTree(out);
        }
    }

    @BeforeAll
    void up(@TempDir Path temporary) {
        dir = temporary;
        granary("up --accounts 5000 --opening-balance 1000").json(ExitCode.DONE);
        network = LocalNetwork.open(dir);
    }

    @BeforeEach
    void everyNodeIsReady() {
        network.start(network.genesis().nodes(), NodeProgram.PRODUCTION);
        assertThat(network.awaitReady(network.genesis().nodes(), TIMEOUT)).isEmpty();
    }

    @AfterAll
    void down() {
        network.close();
        LocalNetwork.stopAll(dir);
    }

    @Test
    void idPaysOnceAndAnotherBodyUnderItIsAConflict() {
        JsonNode first = transfer("--from 1 --to 2 --amount 300").json(ExitCode.DONE);
        String id = first.get("id").asString();

        assertThat(first.get("outcome").asString()).isEqualTo("settled");
        assertThat(transfer("--from 1 --to 2 --amount 300 --id " + id).json(ExitCode.DONE))
                .isEqualTo(first);
        assertThat(transfer("--from 1 --to 2 --amount 300 --executor 3 --id " + id)
                        .json(ExitCode.DONE))
                .isEqualTo(first);
        assertThat(outcome(transfer("--from 1 --to 2 --amount 301 --id " + id), ExitCode.REFUSED))
                .isEqualTo("refused:conflict");
        JsonNode balance = granary("balance 2 --timeout 150").json(ExitCode.DONE);
        assertThat(balance.get("balance").asLong()).isEqualTo(1300);
        assertThat(balance.get("height").asLong())
                .isGreaterThanOrEqualTo(first.get("height").asLong());
    }

    @Test
    void receiptOfARefusalVerifiesUntilItIsTamperedWith() throws IOException {
        Path receipt = dir.resolve("receipt.json");
        Run overdraft = transfer("--from 3 --to 4 --amount 1001 --receipt " + receipt);
        String verify = "verify " + receipt + " --genesis " + network.genesisFile();
        String text = Files.readString(receipt);

        assertThat(outcome(overdraft, ExitCode.REFUSED)).isEqualTo("refused:insufficient-funds");
        assertThat(outcome(granary(verify), ExitCode.DONE)).isEqualTo("refused:insufficient-funds");
        Files.writeString(receipt, text.replace("refused:insufficient-funds", "settled"));
        assertThat(granary(verify).json(ExitCode.REFUSED).get("reason").asString())
                .contains("outcome");
        Files.writeString(receipt, text.substring(0, text.length() / 2));
        assertThat(granary(verify).exitCode()).isEqualTo(ExitCode.BAD_INPUT);
    }

    @Test
    void oldIdExpiresAndBadInputSendsNothing() {
        String options = "--from 5 --to 6 --amount 1 ";

        assertThat(outcome(transfer(options + "--id " + idIn(Duration.ofDays(-1))), ExitCode.REFUSED))
                .isEqualTo("expired");
        assertThat(transfer(options + "--id " + idIn(Duration.ofDays(1)))
                        .json(ExitCode.UNKNOWN)
                        .get("error")
                        .asString())
                .contains("in the future");
        assertThat(List.of(
                        transfer(options + "--id " + UUID.randomUUID()),
                        transfer(options + "--receipt " + dir.resolve("nowhere/receipt.json")),
                        granary("balance 5000 --timeout 150")))
                .allMatch(
                        run -> run.exitCode() == ExitCode.BAD_INPUT && run.err().startsWith("granary: "));
        assertThat(granary("balance 5 --timeout 150")
                        .json(ExitCode.DONE)
                        .get("balance")
                        .asLong())
                .isEqualTo(1000);
    }

    @Test
    void withoutAQuorumTheOutcomeIsUnknownUntilTheSameIdIsAskedAgain() {
        List<NodeId> two = List.of(NodeId.ordering(0), NodeId.ordering(1));
        network.kill(two);
        JsonNode stuck =
                granary("transfer --from 7 --to 8 --amount 10 --timeout 4").json(ExitCode.UNKNOWN);
        network.start(two, NodeProgram.PRODUCTION);

        assertThat(stuck.get("outcome").asString()).isEqualTo("unknown");
        transfer("--from 7 --to 8 --amount 10 --id " + stuck.get("id").asString())
                .json(ExitCode.DONE);
        assertThat(granary("balance 8 --timeout 150")
                        .json(ExitCode.DONE)
                        .get("balance")
                        .asLong())
                .isEqualTo(1010);
    }

    @Test
    void commandTurnsToOtherNodesButPaysOnlyOnceItHasFoundThePresent() throws IOException {
        List<NodeId> dialled = ExecutorSelector.order(network.genesis(), 9).subList(0, 2);
        // Saving needs three of the four, so the second is down only for the command, which dials the first one's port.
        String genesis = Files.readString(network.genesisFile());
        String misled = genesis.replace(portOf(dialled.getLast()), portOf(dialled.getFirst()));
        assertThat(misled).isNotEqualTo(genesis);
        String payment = "transfer --from 9 --to 10 --amount 1 --id " + idIn(Duration.ZERO);
        network.kill(
                List.of(dialled.getFirst(), network.genesis().disperserOf(9).orElseThrow()));
        try {
            Files.writeString(network.genesisFile(), misled);

            granary(payment + " --timeout 5").json(ExitCode.UNKNOWN);
        } finally {
            Files.writeString(network.genesisFile(), genesis);
        }
        granary(payment + " --timeout 150").json(ExitCode.DONE);
    }

    private String portOf(NodeId executor) {
        return "\"port\" : %d\n"
                .formatted(network.genesis()
                        .execution()
                        .seats()
                        .get(executor.index())
                        .port());
    }

    @Test
    void balanceIsNeverOlderThanWhatTheFolderHasSeen() throws IOException {
        Path floor = dir.resolve("floor");
        long saved = transfer("--from 11 --to 12 --amount 1")
                .json(ExitCode.DONE)
                .get("height")
                .asLong();
        assertThat(floor).hasContent(Long.toString(saved));

        Files.writeString(floor, "1000000");
        Run tooNew = granary("balance 12 --timeout 4");
        Files.writeString(floor, Long.toString(saved));

        assertThat(tooNew.json(ExitCode.UNKNOWN).get("balance").isNull()).isTrue();
    }

    @Test
    void allBalancesAddUpToWhatWasOpened() {
        var verifier = new Verifier(network.genesis(), Ed25519.SCHEME);
        try (var runtime = new ClientRuntime(1);
                var client = GranaryClient.connect(
                        runtime,
                        DirectorySource.unstored(verifier),
                        0,
                        network.keys().memberClient(0))) {
            List<Account> accounts =
                    client.wholeState(TIMEOUT).join().accounts().toList();

            assertThat(accounts).hasSize(5000);
            assertThat(accounts.stream().mapToLong(Account::balance).sum()).isEqualTo(5000 * 1000);
        }
    }

    @Test
    void auditAgreesWithHonestExecutors() {
        long saved = transfer("--from 13 --to 14 --amount 1")
                .json(ExitCode.DONE)
                .get("height")
                .asLong();

        JsonNode audit = granary("audit --timeout 150").json(ExitCode.DONE);

        assertThat(audit.get("height").asLong()).isGreaterThanOrEqualTo(saved);
        assertThat(audit.get("state_root")).isEqualTo(audit.get("sealed_root"));
        assertThat(audit.findValues("same")).anyMatch(heights -> heights.asLong() > 0);
    }

    @Test
    void auditNamesAnExecutorThatSignedAFalseRootAndItsEvidenceCanBeCheckedAnywhere() throws IOException {
        JsonNode audit;
        JsonNode evidence;
        try (var _ = lieAs(NodeId.execution(3), TwoRoots::new)) {
            audit = granary("audit --timeout 150").json(ExitCode.REFUSED);
            evidence = granary("evidence export " + dir.resolve("evidence"))
                    .json(ExitCode.DONE)
                    .get("evidence");
        }

        assertThat(audit.findValues("different")).extracting(JsonNode::asInt).containsExactly(0, 0, 0, 1);
        assertThat(evidence.findValuesAsString("accused")).containsExactly("execution:3");
        String check =
                "evidence check " + evidence.get(0).get("file").asString() + " --genesis " + network.genesisFile();
        assertThat(granary(check).json(ExitCode.DONE).get("kind").asString()).isEqualTo("conflicting-roots");
    }

    @Test
    void aBadSignatureHidesNoFalseRootFromTheAudit() throws IOException {
        transfer("--from 13 --to 14 --amount 1").json(ExitCode.DONE);

        try (var _ = lieAs(NodeId.execution(3), OneBadSignature::new)) {
            JsonNode audit = granary("audit --timeout 150").json(ExitCode.REFUSED);

            assertThat(audit.findValues("different"))
                    .extracting(JsonNode::asInt)
                    .containsExactly(0, 0, 0, 1);
        }
    }

    private NodeHost lieAs(NodeId liar, BiFunction<NodeIdentity, Host, NodeMachine> program) throws IOException {
        network.stop(List.of(liar));
        Signer key = Ed25519.SCHEME.signer(KeyFile.read(network.dataDir(liar).resolveSibling("key")));
        var identity = new NodeIdentity(liar, key, new Verifier(network.genesis(), Ed25519.SCHEME));
        return NodeHost.start(identity, network.dataDir(liar), (host, _) -> program.apply(identity, host), _ -> {});
    }

    /** An executor that sends a root which it has not signed, and then a false one which it has. */
    private record OneBadSignature(NodeIdentity identity, Host host) implements NodeMachine {
        @Override
        public void start() {}

        @Override
        public NodeStatus status() {
            return NodeStatus.verifiedAt(2);
        }

        @Override
        public void receive(Peer sender, Message message) {
            if (message instanceof OperatorMessage.RootsRequest(long request, long fromHeight)) {
                Signed<Attestation> signed = identity.signed(new Attestation(2, Hash.ZERO, 0, Hash.ZERO, Hash.ZERO));
                var unsigned = new Signed<>(
                        new Attestation(1, Hash.ZERO, 0, Hash.ZERO, Hash.ZERO), signed.signer(), signed.signature());
                host.network()
                        .send(
                                sender,
                                new OperatorMessage.Roots(
                                        request,
                                        Stream.of(unsigned, signed)
                                                .filter(root -> root.statement().height() >= fromHeight)
                                                .toList()));
            }
        }
    }

    /** An executor that signed two false roots for height 1, and owns up to it. */
    private record TwoRoots(NodeIdentity identity, Host host) implements NodeMachine {
        @Override
        public void start() {}

        @Override
        public NodeStatus status() {
            return NodeStatus.verifiedAt(1);
        }

        @Override
        public void receive(Peer sender, Message message) {
            if (message instanceof OperatorMessage.RootsRequest(long request, long fromHeight)) {
                host.network()
                        .send(
                                sender,
                                new OperatorMessage.Roots(request, fromHeight <= 1 ? List.of(root(1)) : List.of()));
            } else if (message instanceof OperatorMessage.EvidenceRequest(long request, int index)) {
                var evidence = index == 0 ? new Evidence.ConflictingRoots(root(1), root(2)) : null;
                host.network().send(sender, new OperatorMessage.EvidenceItem(request, evidence));
            }
        }

        private Signed<Attestation> root(long word) {
            return identity.signed(new Attestation(1, Hash.ZERO, 0, new Hash(word, 0, 0, 0), Hash.ZERO));
        }
    }

    private static TransactionId idIn(Duration fromNow) {
        return TransactionId.at(System.currentTimeMillis() + fromNow.toMillis(), new SplittableRandom(1));
    }

    private static String outcome(Run run, int expectedExitCode) {
        return run.json(expectedExitCode).get("outcome").asString();
    }

    private Run transfer(String options) {
        return granary("transfer --timeout 150 " + options);
    }

    private Run granary(String line) {
        var out = new StringWriter();
        var err = new StringWriter();
        String[] args = Stream.concat(Stream.of(line.split(" ")), Stream.of("--json", "--dir", dir.toString()))
                .toArray(String[]::new);
        int exitCode = Granary.commandLine()
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute(args);
        return new Run(exitCode, out.toString(), err.toString());
    }
}
