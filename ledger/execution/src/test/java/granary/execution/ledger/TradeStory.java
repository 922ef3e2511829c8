package granary.execution.ledger;

import granary.execution.ledger.history.LedgerHead;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerkleTree;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.GenesisFile;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signable;
import granary.protocol.register.OpeningAccounts;
import granary.protocol.register.ProvenRecords;
import granary.protocol.register.RecordKey;
import granary.protocol.state.ProvenBlock;
import granary.protocol.state.Receipt;
import granary.protocol.state.Seal;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Authorisation;
import granary.protocol.transaction.Consent;
import granary.protocol.transaction.Goods;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.IssuerPowers;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.NetPosition;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Operation.DefineAsset;
import granary.protocol.transaction.Operation.Issue;
import granary.protocol.transaction.Operation.OpenAccount;
import granary.protocol.transaction.Operation.PlaceHold;
import granary.protocol.transaction.Operation.PostHold;
import granary.protocol.transaction.Operation.Redeem;
import granary.protocol.transaction.Operation.Rekey;
import granary.protocol.transaction.Operation.ReleaseHold;
import granary.protocol.transaction.Operation.SetStatus;
import granary.protocol.transaction.Operation.Transfer;
import granary.protocol.transaction.Origins;
import granary.protocol.transaction.PaymentEvidence;
import granary.protocol.transaction.Ticket;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.protocol.verify.Verifier;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A short history, truly signed and run by the real ledger, on the network of the published vectors. In version 3 it goes on to what that version adds. */
final class TradeStory {
    static final Path VECTORS = Path.of("../..", "docs", "vectors");
    static final AssetId CASH = new AssetId(0, "USD");
    static final AssetId WHEAT = new AssetId(0, "HRW-2.2026");
    static final AssetId EUROS = new AssetId(0, "EUR");
    static final long BUYER_CASH = 5;
    static final long SELLER_CASH = 6;
    static final long SELLER_WHEAT = 7;
    static final long BUYER_WHEAT = 8;

    final Genesis genesis;
    final Verifier verifier;
    final List<Transaction> transactions = new ArrayList<>();
    final List<ExecutedBlock> blocks = new ArrayList<>();
    final Ledger ledger;
    final Transaction trade;
    final HoldId lien;
    final Seal seal;

    TradeStory(int version) {
        genesis = GenesisFile.read(VECTORS.resolve("genesis.json")).atVersion(version);
        verifier = new Verifier(genesis, Ed25519.SCHEME);
        ledger = Ledger.open(
                genesis,
                OpeningAccounts.of(
                        List.of(new DefineAsset(Fixture.UNIT, new Goods.Currency("units", 0), 0)),
                        IntStream.range(0, 5)
                                .mapToObj(number -> new OpeningAccounts.Opening(
                                        number, Fixture.UNIT, keys(1, "account:" + number), 1000))),
                1);
        run(sign(
                Origins.ofMember(0),
                List.of("member:0", "account:0", "account:1"),
                new DefineAsset(CASH, new Goods.Currency("US dollar", 2), 0),
                new DefineAsset(WHEAT, new Goods.Grain("Hard red winter wheat", "No. 2", 2026, "bushels", 3), 1),
                new OpenAccount(BUYER_CASH, CASH, keys(2, "buyer:0", "buyer:1", "buyer:2")),
                new OpenAccount(SELLER_CASH, CASH, keys(1, "seller")),
                new OpenAccount(SELLER_WHEAT, WHEAT, keys(1, "seller")),
                new OpenAccount(BUYER_WHEAT, WHEAT, keys(1, "buyer:0")),
                new Issue(CASH, BUYER_CASH, 5_000_000),
                new Issue(WHEAT, SELLER_WHEAT, 8_000_000)));
        trade = sign(
                BUYER_CASH,
                List.of("buyer:0", "buyer:2", "seller"),
                new Transfer(SELLER_WHEAT, BUYER_WHEAT, 5_000_000),
                new Transfer(BUYER_CASH, SELLER_CASH, 3_125_000),
                new PlaceHold(SELLER_CASH, BUYER_CASH, 100_000, 2, 3, PlaceHold.NEVER),
                new PlaceHold(SELLER_CASH, BUYER_CASH, 700, 2, 3, genesis.createdMillis() + 2500));
        lien = HoldId.of(trade.key(), 2);
        run(trade, sign(SELLER_CASH, List.of("seller"), new Transfer(SELLER_CASH, SELLER_WHEAT, 1)));
        run(
                sign(2, List.of("account:2"), new PostHold(lien, 60_000), new Transfer(2, 3, 250)),
                sign(3, List.of("account:3"), new ReleaseHold(lien)),
                sign(
                        SELLER_CASH,
                        List.of("seller", "account:0"),
                        new Redeem(CASH, SELLER_CASH, 25_000),
                        new Rekey(SELLER_CASH, keys(2, "seller", "seller:1"))),
                sign(Origins.ofMember(0), List.of("member:0"), new SetStatus(4, AccountStatus.FROZEN)));
        if (version >= 3) {
            useThirdVersion();
        }
        seal = seal(genesis, ledger.head());
    }

    private void useThirdVersion() {
        var ticket = new Ticket(Hash.ZERO, genesis.createdMillis() + 3_600_000, List.of(2L, 3L));
        run(sign(2, List.of("account:2"), ticket, new Transfer(2, 3, 5)));
        run(
                sign(
                        0,
                        List.of("account:0", "member:0"),
                        new DefineAsset(EUROS, new Goods.Currency("euro", 2), 0, IssuerPowers.CONSENT_AND_FREEZE),
                        new DefineAsset(new AssetId(0, "CHF"), new Goods.Currency("franc", 2), 0, IssuerPowers.FREEZE),
                        new OpenAccount(9, EUROS, keys(1, "seller")),
                        new Operation.SetRestricted(EUROS, false),
                        new Operation.SetAccountConsent(EUROS, 9, Consent.WITHDRAWN),
                        new Operation.SetIssuerFreeze(EUROS, 9, true)),
                sign(0, List.of("account:0"), new Operation.SetMemberConsent(EUROS, 1, Consent.GIVEN)));
        var cover = new PlaceHold(2, 0, 100, 0, 0, PlaceHold.NEVER);
        Transaction covering = sign(2, List.of("account:2"), cover);
        Optional<HoldId> hold = Optional.of(HoldId.of(covering.key(), 0));
        run(
                covering,
                clearing(101, hold),
                clearing(70, hold),
                sign(
                        Origins.ofMember(0),
                        List.of("member:0"),
                        new SetStatus(4, AccountStatus.OPEN),
                        new ReleaseHold(lien)));
        Seal earlier = seal(genesis, ledger.head());
        run(sign(3, List.of("account:3"), Fixture.returnOf(blocks, 4, 1, 2, earlier.executors(), genesis)));
    }

    private Transaction clearing(long amount, Optional<HoldId> hold) {
        var positions = List.of(new NetPosition(3, amount, Optional.empty()), new NetPosition(2, -amount, hold));
        return sign(0, List.of("account:0"), new Operation.Clear(0, positions));
    }

    Receipt receipt(int height, int position) {
        return new Receipt(blocks.get(height - 1).tree().prove(position), block(height), seal);
    }

    ProvenBlock block(int height) {
        var history = new MerkleTree(
                blocks.stream().map(block -> block.record().leaf()).toList());
        return new ProvenBlock(blocks.get(height - 1).record(), history.path(height - 1));
    }

    ProvenRecords prove(RecordKey key) {
        return ledger.register().prove(key);
    }

    /** The account truly signs a return whose executors have signed something else. */
    Transaction withForgedWitness(Operation.Return back) {
        byte[] attested = back.evidence().attested().array().clone();
        attested[attested.length - 1] ^= 1;
        var forged = new Operation.Return(
                back.from(),
                back.to(),
                back.amount(),
                back.payment(),
                back.sequence(),
                new PaymentEvidence(
                        back.evidence().paths(),
                        Bytes.wrap(attested),
                        back.evidence().witnesses()));
        TransactionBody truth = transactions.getLast().body();
        return Transaction.signAlone(
                genesis,
                new TransactionBody(
                        truth.networkTag(), truth.id(), truth.origin(), truth.signers(), List.of(forged), Bytes.EMPTY),
                key("account:" + back.from()));
    }

    private void run(Transaction... inBlock) {
        BlockHeader header = Fixture.after(ledger.head().header(), ledger.head().timeMillis() + 1000);
        blocks.add(ledger.apply(header, List.of(inBlock)));
    }

    private Transaction sign(long origin, List<String> signers, Operation... operations) {
        return sign(origin, signers, null, operations);
    }

    private Transaction sign(long origin, List<String> signers, @Nullable Ticket ticket, Operation... operations) {
        var id = new TransactionId(genesis.createdMillis() << 16 | 0x7000, 1L << 63 | transactions.size());
        List<PublicKey> keys =
                signers.stream().map(name -> key(name).publicKey()).toList();
        String reference = operations.length > 1 ? "Contract 4471, café" : "";
        var body = new TransactionBody(
                TransactionBody.networkTag(genesis),
                id,
                origin,
                keys,
                List.of(operations),
                reference,
                Bytes.EMPTY,
                null,
                ticket);
        transactions.add(Transaction.of(
                body,
                signers.stream()
                        .map(name -> Authorisation.sign(genesis, key(name), List.of(body.hash()))
                                .getFirst())
                        .toList()));
        return transactions.getLast();
    }

    static Seal seal(Genesis genesis, LedgerHead head) {
        Vote vote = Vote.toFinalize(head.header().view(), head.header().digest());
        return new Seal(
                head.attestation(),
                signedBy(genesis, Layer.EXECUTION, 2, head.attestation()),
                new VoteCertificate(vote, signedBy(genesis, Layer.ORDERING, 3, vote)),
                head.state());
    }

    private static CommitteeSignatures signedBy(Genesis genesis, Layer layer, int count, Signable statement) {
        return new CommitteeSignatures(IntStream.range(0, count)
                .mapToObj(index -> new CommitteeSignatures.Entry(
                        index, key(new NodeId(layer, index).toString()).sign(genesis.bytesToSign(statement))))
                .toList());
    }

    private static Keyring keys(int threshold, String... names) {
        return new Keyring(
                threshold, Stream.of(names).map(name -> key(name).publicKey()).toList());
    }

    static Signer key(String name) {
        return Ed25519.SCHEME.signer(Arrays.copyOf(name.getBytes(StandardCharsets.UTF_8), 32));
    }
}
