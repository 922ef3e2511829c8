package granary.client.trade;

import granary.client.sign.Wallet;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.crypto.MerklePath;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.GenesisFile;
import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.register.AssetConsents;
import granary.protocol.register.Hold;
import granary.protocol.register.LeafRange;
import granary.protocol.register.MemberBook;
import granary.protocol.register.ProvenRecords;
import granary.protocol.register.RecordProof;
import granary.protocol.register.RegisterLeaf;
import granary.protocol.register.RegisterRecord;
import granary.protocol.state.Seal;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Goods;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.IssuerPowers;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.TransactionId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** A few accounts, assets and holds, for code that takes proofs as verified. Their seal is real, but is not of them. */
final class Market {
    private static final Path VECTORS = Path.of("../../docs/vectors");
    static final Genesis GENESIS = GenesisFile.read(VECTORS.resolve("genesis-3.json"));
    static final TransactionId ID = TransactionId.at(1_800_000_000_000L, new SplittableRandom(1));
    static final AssetId UNIT = new AssetId(0, "UNIT");
    static final AssetId USD = new AssetId(0, "USD");
    static final AssetId WHEAT = new AssetId(0, "WHEAT");
    static final HoldId LIEN = new HoldId(1003, ID, 7);
    static final Wallet EMPTY = Wallet.EMPTY;

    private static final Seal SEAL = anySeal();
    private static final List<RegisterRecord> RECORDS = List.of(
            account(1000, UNIT, AccountStatus.OPEN, keys(1, "bank")),
            account(1001, USD, AccountStatus.OPEN, keys(1, "farmer")),
            account(1002, USD, AccountStatus.OPEN, keys(2, "ann", "bob", "cy")),
            account(1003, WHEAT, AccountStatus.OPEN, keys(1, "farmer")),
            account(1004, WHEAT, AccountStatus.FROZEN, keys(1, "mill")),
            new MemberBook(0, 0, 5, 1, 1004),
            new Asset(UNIT, new Goods.Currency("units", 0), 1000, BigInteger.ZERO),
            new Asset(
                    USD,
                    new Goods.Currency("dollars", 2),
                    1000,
                    BigInteger.ZERO,
                    IssuerPowers.FREEZE,
                    AssetConsents.OPEN),
            new Asset(WHEAT, new Goods.Grain("wheat", "HRW 2", 2027, "bushels", 3), 1000, BigInteger.ZERO),
            new Hold(
                    LIEN,
                    Hash.ZERO,
                    new Operation.PlaceHold(1003, 1004, 9000, 1000, 1002, 0),
                    Hold.State.ACTIVE,
                    9000,
                    0));

    private Market() {}

    static ProofBundle proofBundle() {
        return proofBundle(GENESIS);
    }

    static ProofBundle proofBundle(Genesis genesis) {
        return new ProofBundle(genesis, key -> {
            RegisterRecord record = RECORDS.stream()
                    .filter(each -> each.key().equals(key))
                    .findFirst()
                    .orElse(RECORDS.getFirst());
            // A leaf that names itself as the next covers every key.
            var leaf = new RegisterLeaf(record.key(), record);
            return new RecordProof(key, new ProvenRecords(LeafRange.of(0), List.of(leaf), MerklePath.EMPTY), SEAL);
        });
    }

    /** Single quotes stand for double ones. */
    static List<Operation> read(String operations) {
        return OperationJson.read("[" + operations.replace('\'', '"') + "]", proofBundle());
    }

    static Draft draft(String operations, String memo) {
        return Draft.of(
                ID,
                read(operations),
                "",
                Bytes.wrap(memo.getBytes(StandardCharsets.UTF_8)),
                proofBundle(),
                EMPTY,
                List.of());
    }

    static Signer signer(String name) {
        return Ed25519.SCHEME.signer(HashDomain.LEAF.hash(out -> out.text(name)).encode());
    }

    static PublicKey key(String name) {
        return signer(name).publicKey();
    }

    private static Keyring keys(int threshold, String... names) {
        return new Keyring(threshold, Stream.of(names).map(Market::key).toList());
    }

    private static Account account(long number, AssetId asset, AccountStatus status, Keyring keys) {
        return new Account(number, 0, asset, status, false, keys, 0, 0, Hash.ZERO);
    }

    private static Seal anySeal() {
        try (Stream<String> lines = Files.lines(VECTORS.resolve("layouts.csv"))) {
            String line =
                    lines.filter(each -> each.startsWith("seal,")).findFirst().orElseThrow();
            return LayoutReader.decode(HexFormat.of().parseHex(line.substring(line.lastIndexOf(',') + 1)), Seal::read);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
