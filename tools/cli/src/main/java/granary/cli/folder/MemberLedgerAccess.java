package granary.cli.folder;

import granary.client.keys.PaymentSecret;
import granary.client.sign.Wallet;
import granary.client.trade.SafeText;
import granary.client.trade.TradeException;
import granary.files.settings.HostAndPort;
import granary.gateway.GatewayConfig;
import granary.gateway.GatewayData;
import granary.localnet.NodeReport;
import granary.member.ceremony.MemberFolder;
import granary.member.charter.NewestDirectory;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Guest;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Role;
import granary.protocol.membership.Address;
import granary.protocol.membership.Directory;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.OperatorMessage.Status;
import granary.runtime.ClientRuntime;
import granary.runtime.DirectoryFile;
import granary.runtime.DirectorySource;
import granary.runtime.OperatorClient;
import granary.runtime.SetupException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Access to a network that a ceremony founded, with one member's keys. This folder runs none of its nodes. */
final class MemberLedgerAccess implements LedgerAccess {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(8);
    /** Guests are asked after the seated nodes, when the links are up. A leaver that has been taken down always uses up this time. */
    private static final Duration GUEST_TIMEOUT = Duration.ofSeconds(1);

    private static final int MAX_DETAIL_CHARS = 300;

    private final MemberFolder folder;
    private final Genesis genesis;
    private final int self;

    /** The member whose key this is, even if it only reads. An outside observer has none. */
    private final OptionalInt owner;

    private volatile DirectorySource known;
    private @Nullable ClientRuntime runtime;
    private @Nullable OperatorClient operator;

    private MemberLedgerAccess(MemberFolder folder, DirectorySource known) {
        this.folder = folder;
        this.known = known;
        genesis = known.directory().epoch().genesis();
        try {
            if (!folder.wasNamedBy(epoch())) {
                NewestDirectory.awaitEpoch(folder::wasNamedBy, operator(), STATUS_TIMEOUT);
            }
            Epoch named = epoch();
            self = folder.numberIn(named);
            owner = named.memberWith(folder.memberKey().publicKey());
        } catch (SetupException e) {
            close();
            throw e;
        }
    }

    static MemberLedgerAccess ofGateway(MemberFolder folder, GatewayConfig config) {
        DirectorySource known = config.directorySource(folder.genesis(), folder.genesisFile());
        // This makes the data folder private, before the directory is kept in it.
        var _ = GatewayData.tokens(config);
        return new MemberLedgerAccess(folder, known);
    }

    /** A command knows every address that the folder's gateway does, and keeps what it learns beside genesis. */
    static MemberLedgerAccess ofCommand(MemberFolder folder, List<Address> contacts) {
        Genesis genesis = folder.genesis();
        DirectorySource known;
        try {
            known = GatewayConfig.of(folder.dir()).directorySource(genesis, folder.genesisFile());
        } catch (SetupException _) {
            // The gateway's files may be another user's, or be wrong, which the gateway reports.
            known = DirectorySource.besideGenesis(genesis, folder.genesisFile());
        }
        Path own = DirectoryFile.beside(folder.genesisFile());
        // Commands that need no network read only this file, and a client stores only what is new to it.
        if (known.directory().epoch().number() > folder.epoch().number() && Files.isWritable(folder.dir())) {
            DirectoryFile.writeForClient(own, known.directory());
        }
        return new MemberLedgerAccess(
                folder,
                new DirectorySource(
                        known.directory(),
                        Optional.of(own),
                        Stream.concat(contacts.stream(), known.contacts().stream())
                                .toList()));
    }

    @Override
    public DirectorySource directorySource() {
        return new DirectorySource(directory(), known.file(), known.contacts());
    }

    @Override
    public void learn(Directory verified) {
        if (verified.epoch().number() > epoch().number()) {
            known = new DirectorySource(verified, known.file(), known.contacts());
            if (operator != null) {
                operator.offer(verified);
            }
        }
    }

    @Override
    public Epoch newestEpoch() {
        return NewestDirectory.askedOf(operator(), STATUS_TIMEOUT)
                .orElseThrow(() -> new TradeException(
                        TradeException.Reason.UNANSWERED, "no node answered. " + ClientSession.advice(this)))
                .epoch();
    }

    @Override
    public PaymentSecret paymentSecret(int member) {
        return folder.paymentSecret(epoch());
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
        return owner.equals(OptionalInt.of(member));
    }

    OptionalInt owner() {
        return owner;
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
        return folder.wallet(epoch());
    }

    @Override
    public OperatorClient operator() {
        if (operator == null) {
            runtime = new ClientRuntime(1);
            operator = OperatorClient.connect(runtime, known, folder.memberKey());
        }
        return operator;
    }

    @Override
    public boolean mayBeRunning(NodeId node) {
        return true;
    }

    @Override
    public boolean isOwn(NodeId node) {
        return isOwnMember(epoch().terms().seat(node).member());
    }

    @Override
    public List<NodeReport> status() {
        long before = epoch().number();
        List<NodeReport> reports = ask(NodeId.class::isInstance, STATUS_TIMEOUT);
        return NewestDirectory.inLineWith(NodeReport.memberships(reports), operator())
                                .epoch()
                                .number()
                        == before
                ? reports
                : status();
    }

    @Override
    public List<NodeReport> statusOf(Role guests) {
        return ask(peer -> peer instanceof Guest guest && guest.role() == guests, GUEST_TIMEOUT);
    }

    @Override
    public Directory directory() {
        return operator == null
                        || operator.directory().epoch().number()
                                < known.directory().epoch().number()
                ? known.directory()
                : operator.directory();
    }

    private List<NodeReport> ask(Predicate<Peer> wanted, Duration timeout) {
        List<CompletableFuture<NodeReport>> reports = directory().nodes().entrySet().stream()
                .filter(node -> wanted.test(node.getValue()))
                .map(node -> operator()
                        .status(node.getValue(), timeout)
                        .handle((answer, _) -> report(
                                        (NodeId) node.getValue().principal(),
                                        directory().addressOf(node.getKey()),
                                        answer)
                                .withRelease(answer, operator())))
                .toList();
        return reports.stream().map(CompletableFuture::join).toList();
    }

    @Override
    public void close() {
        if (runtime != null) {
            runtime.close();
        }
    }

    static NodeReport report(NodeId node, Optional<Address> address, @Nullable Status answer) {
        Optional<NodeStatus> status = Optional.ofNullable(answer).map(Status::status);
        return new NodeReport(
                node,
                OptionalLong.empty(),
                Optional.empty(),
                address.map(at -> new HostAndPort(at.host(), at.port()).toString())
                        .orElse(""),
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
