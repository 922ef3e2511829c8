package granary.testbed.sim;

import granary.protocol.batch.BatchCode;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.SignatureScheme;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.genesis.Pruning;
import granary.protocol.genesis.Seat;
import granary.protocol.genesis.Signable;
import granary.protocol.genesis.Timing;
import granary.protocol.genesis.Volumes;
import granary.protocol.port.NodeIdentity;
import granary.protocol.register.OpeningAccounts;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Authorisation;
import granary.protocol.transaction.Goods;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.protocol.verify.Verifier;
import granary.testbed.sim.cost.WorkMeter;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A genesis with all of its private keys. Account {@code a} belongs to member {@code a mod MEMBERS}. The accounts of an
 * even member each have their own key, and those of an odd member share one.
 */
public final class TestGenesis {
    /** Short enough for a run of some seconds to outlast the id window and a batch's lifetime. */
    public static final Timing SHORT_TIMING = Timing.STANDARD.withWindows(8_000, 1_000, 4_000);

    /** What the founding accounts hold. Account 0 is its issuer. */
    public static final AssetId ASSET = new AssetId(0, "UNIT");

    public static final int MEMBERS = 5;
    public static final int ACCOUNTS = 50;
    public static final long OPENING_BALANCE = 1_000_000;

    /** The version is part of the network's hash, which shuffles the leaders. A scenario keeps its story, and asks for a later one. */
    private static final int DEFAULT_VERSION = ProtocolVersions.THIRD;

    private static final long CREATED_MILLIS = 1_800_000_000_000L;

    private final SignatureScheme scheme;
    private final int memberCount;
    private final OpeningAccounts accounts;
    private final Verifier verifier;

    public TestGenesis(NetworkSize size) {
        this(size, SHORT_TIMING, ACCOUNTS);
    }

    public TestGenesis(NetworkSize size, Timing timing, int accounts) {
        this(size, timing, Collections.nCopies(accounts, OPENING_BALANCE));
    }

    public TestGenesis(NetworkSize size, Timing timing, List<Long> balances) {
        this(size, timing, balances, Capacity.standard(MEMBERS, size.storage()), new CheapSignatures(), BatchCode::new);
    }

    /** With one member for each reservation. */
    public TestGenesis(NetworkSize size, Timing timing, Capacity capacity) {
        this(
                size,
                timing,
                Collections.nCopies(ACCOUNTS, OPENING_BALANCE),
                capacity,
                new CheapSignatures(),
                BatchCode::new);
    }

    /** With any number of members, among whom the accounts are dealt out, and with all work charged to the meter. */
    public TestGenesis(NetworkSize size, Timing timing, List<Long> balances, int members, WorkMeter meter) {
        this(size, timing, balances, Capacity.standard(members, size.storage()), meter);
    }

    public TestGenesis(NetworkSize size, Timing timing, List<Long> balances, Capacity capacity, WorkMeter meter) {
        this(size, timing, balances, capacity, meter.metering(new CheapSignatures()), meter::meteredCode);
    }

    private TestGenesis(
            NetworkSize size,
            Timing timing,
            List<Long> balances,
            Capacity capacity,
            SignatureScheme scheme,
            Function<Genesis, BatchCode> code) {
        memberCount = capacity.reservations().size();
        this.scheme = scheme;
        accounts = OpeningAccounts.of(
                List.of(new Operation.DefineAsset(ASSET, new Goods.Currency("UNIT", 0), 0)),
                IntStream.range(0, balances.size())
                        .mapToObj(account -> new OpeningAccounts.Opening(
                                account,
                                ASSET,
                                Keyring.of(accountSigner(account).publicKey()),
                                balances.get(account))));
        List<Member> members = IntStream.range(0, memberCount)
                .mapToObj(member -> new Member(
                        "member " + member, signerNamed("client " + member).publicKey()))
                .toList();
        List<Committee> committees = Stream.of(Layer.values())
                .map(layer -> committee(layer, size.of(layer)))
                .toList();
        var genesis = new Genesis("simulated", CREATED_MILLIS, timing, capacity, members, committees, accounts.pin())
                .atVersion(DEFAULT_VERSION);
        verifier = new Verifier(genesis, scheme, code.apply(genesis));
    }

    private TestGenesis(TestGenesis other, Capacity capacity, Volumes volumes, int version) {
        this(other, capacity, volumes, version, other.genesis().terms().pruning());
    }

    private TestGenesis(TestGenesis other, Capacity capacity, Volumes volumes, int version, Pruning pruning) {
        scheme = other.scheme;
        memberCount = other.memberCount;
        accounts = other.accounts;
        Genesis model = other.genesis();
        List<Committee> committees =
                Stream.of(Layer.values()).map(model::committee).toList();
        var genesis = new Genesis(
                        model.name(),
                        CREATED_MILLIS,
                        model.timing(),
                        capacity,
                        model.members(),
                        committees,
                        accounts.pin())
                .with(volumes)
                .atVersion(version)
                .with(pruning);
        verifier = new Verifier(genesis, scheme, other.verifier.batches().code());
    }

    /** The same keys and accounts, in a network with another capacity. */
    public TestGenesis with(Capacity capacity) {
        return new TestGenesis(this, capacity, genesis().volumes(), genesis().version());
    }

    /** The same keys and accounts, in a network with shorter volumes. */
    public TestGenesis withVolumeBlocks(int blocks) {
        return new TestGenesis(
                this, genesis().capacity(), new Volumes(blocks), genesis().version());
    }

    /** The same keys and accounts, in a network that prunes. */
    public TestGenesis with(Pruning pruning) {
        return new TestGenesis(
                this, genesis().capacity(), genesis().volumes(), genesis().version(), pruning);
    }

    /** All members share storage node 0, so a member whose disperser fails has only its own lane. */
    public TestGenesis withOneDisperser() {
        Capacity now = genesis().capacity();
        return with(new Capacity(
                now.perSecond(),
                now.reservations(),
                Collections.nCopies(now.dispersers().size(), 0),
                now.limits()));
    }

    /** The same keys and accounts, in a network that starts with that version of the protocol. */
    public TestGenesis atVersion(int version) {
        return new TestGenesis(this, genesis().capacity(), genesis().volumes(), version);
    }

    public static int memberOf(long account) {
        return Math.floorMod(account, MEMBERS);
    }

    public Genesis genesis() {
        return verifier.genesis();
    }

    public Verifier verifier() {
        return verifier;
    }

    public OpeningAccounts accounts() {
        return accounts;
    }

    public NodeIdentity identity(NodeId node) {
        return new NodeIdentity(node, signerNamed(node.toString()), verifier);
    }

    public Signer accountSigner(long account) {
        int member = Math.floorMod(account, memberCount);
        return signerNamed(member % 2 == 0 ? "account " + account : "accounts of member " + member);
    }

    public Signer memberSigner(int member) {
        return signerNamed("client " + member);
    }

    /** The key that the charter of that epoch gives the member, if it replaces its key. */
    public Signer laterSigner(int member, long epoch) {
        return signerNamed("client " + member + " from epoch " + epoch);
    }

    /** The member must have a client key in that epoch. */
    public Signer memberSigner(int member, Epoch epoch) {
        return Stream.concat(
                        Stream.of(memberSigner(member)),
                        epoch.history().stream().map(since -> laterSigner(member, since.number())))
                .filter(key ->
                        key.publicKey().equals(epoch.members().get(member).clientKey()))
                .findFirst()
                .orElseThrow();
    }

    /** The governance key that an admitted member gets. The founders' client keys govern. */
    public Signer governanceSigner(int member) {
        return signerNamed("governance " + member);
    }

    /** The member must have a governance key in that epoch. */
    public Signer governanceSigner(int member, Epoch epoch) {
        return epoch.members().get(member).governsByClientKey()
                ? memberSigner(member, epoch)
                : governanceSigner(member);
    }

    /** A transfer signed alone, by the payer's key. */
    public Transaction transfer(TransactionId id, long from, long to, long amount) {
        Signer payer = accountSigner(from);
        var transfer = new Operation.Transfer(from, to, amount);
        return Transaction.signAlone(
                genesis(), TransactionBody.transfer(genesis(), id, payer.publicKey(), transfer, Bytes.EMPTY), payer);
    }

    /** Signs a body that has one signer and a claim. */
    public Transaction claimed(TransactionBody body, Signer signer, Signer claimant) {
        return Transaction.signAlone(genesis(), body, signer)
                .withClaimAuthorisation(Authorisation.signClaims(genesis(), claimant, List.of(body.hash()))
                        .getFirst());
    }

    /** The signatures of the first nodes of a layer, for a test that plays that layer itself. */
    public CommitteeSignatures signedBy(Layer layer, int nodes, Signable statement) {
        return new CommitteeSignatures(IntStream.range(0, nodes)
                .mapToObj(index -> new CommitteeSignatures.Entry(
                        index, identity(new NodeId(layer, index)).sign(statement)))
                .toList());
    }

    public CommitteeSignatures quorum(Layer layer, Signable statement) {
        return signedBy(layer, genesis().committee(layer).quorum(), statement);
    }

    private Committee committee(Layer layer, int size) {
        return new Committee(
                layer,
                IntStream.range(0, size)
                        .mapToObj(index -> new Seat(
                                index % memberCount,
                                signerNamed(new NodeId(layer, index).toString()).publicKey(),
                                "simulated",
                                0))
                        .toList());
    }

    public Signer signerNamed(String name) {
        return scheme.signer(name.getBytes(StandardCharsets.UTF_8));
    }
}
