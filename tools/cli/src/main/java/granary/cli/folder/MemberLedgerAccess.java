package granary.cli.folder;

import granary.client.sign.Wallet;
import granary.client.trade.SafeText;
import granary.localnet.NodeReport;
import granary.member.ceremony.MemberFolder;
import granary.member.node.HostAndPort;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.OperatorMessage.Status;
import granary.runtime.ClientRuntime;
import granary.runtime.OperatorClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Access to a network that a ceremony founded, with one member's keys. This folder runs none of its nodes. */
final class MemberLedgerAccess implements LedgerAccess {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(8);
    private static final int MAX_DETAIL_CHARS = 300;

    private final MemberFolder folder;
    private final Genesis genesis;
    private final int self;
    private @Nullable ClientRuntime runtime;
    private @Nullable OperatorClient operator;

    MemberLedgerAccess(MemberFolder folder) {
        this.folder = folder;
        genesis = folder.genesis();
        self = folder.numberIn(genesis);
    }

    @Override
    public Path dir() {
        return folder.dir();
    }

    @Override
    public Genesis genesis() {
        return genesis;
    }

    @Override
    public Path genesisFile() {
        return folder.genesisFile();
    }

    @Override
    public int memberFor(long account) {
        return self;
    }

    @Override
    public boolean isOwnMember(int member) {
        return member == self;
    }

    @Override
    public int defaultMember() {
        return self;
    }

    @Override
    public Signer clientKey(int member) {
        return folder.memberKey();
    }

    /** Returns the member's key for all its accounts. The executors check whether it controls this one. */
    @Override
    public Signer accountKey(long account) {
        return folder.accountsKey();
    }

    @Override
    public Wallet wallet() {
        return folder.wallet();
    }

    @Override
    public OperatorClient operator() {
        if (operator == null) {
            runtime = new ClientRuntime(1);
            operator = OperatorClient.connect(runtime, genesis, folder.memberKey());
        }
        return operator;
    }

    @Override
    public boolean mayBeRunning(NodeId node) {
        return true;
    }

    @Override
    public boolean isOwn(NodeId node) {
        return genesis.seat(node).member() == self;
    }

    @Override
    public List<NodeReport> status() {
        List<CompletableFuture<NodeReport>> reports = genesis.nodes().stream()
                .map(node -> operator()
                        .status(node, STATUS_TIMEOUT)
                        .handle((answer, _) -> report(genesis, node, answer).withRelease(answer, operator())))
                .toList();
        return reports.stream().map(CompletableFuture::join).toList();
    }

    @Override
    public void close() {
        if (runtime != null) {
            runtime.close();
        }
    }

    static NodeReport report(Genesis genesis, NodeId node, @Nullable Status answer) {
        Optional<NodeStatus> status = Optional.ofNullable(answer).map(Status::status);
        return new NodeReport(
                node,
                OptionalLong.empty(),
                Optional.empty(),
                HostAndPort.of(genesis.seat(node)).toString(),
                status.map(told -> told.state().toString()).orElse(NodeReport.UNREACHABLE),
                status.map(NodeStatus::height).orElse(0L),
                status.map(told -> printable(told.detail())).orElse("it did not answer"),
                answer == null ? new TreeMap<>() : answer.metrics());
    }

    /** Shortens and escapes a node's text, which another member controls, before it reaches the terminal. */
    private static String printable(String detail) {
        return SafeText.of(detail.substring(0, Math.min(detail.length(), MAX_DETAIL_CHARS)));
    }
}
