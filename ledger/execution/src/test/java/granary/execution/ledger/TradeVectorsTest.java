package granary.execution.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ledger.rules.RecordEdits;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.GenesisFile;
import granary.protocol.genesis.SignedGenesis;
import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.register.LeafRange;
import granary.protocol.register.ProvenRecords;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.register.RegisterLeaf;
import granary.protocol.register.RegisterRecord;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.Entry;
import granary.protocol.state.Outcome;
import granary.protocol.state.Receipt;
import granary.protocol.state.Result;
import granary.protocol.state.Seal;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Consent;
import granary.protocol.transaction.IssuerPowers;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verdict;
import granary.protocol.verify.Verifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** A failure here means that a layout or a rule changed, which breaks every existing ledger, or every other client. */
@ParameterizedClass
@CsvSource({"2, trade.csv, genesis.json", "3, trade-3.csv, genesis-3.json"})
class TradeVectorsTest {
    private static final String VALID = "valid";
    private static final String MALFORMED = "malformed";
    private static final String BAD_PROOF = "bad-proof";

    private record Vector(String layout, String name, String verdict, Bytes bytes) {}

    private final TradeStory story;
    private final String file;
    private final String genesisFile;
    private final List<Vector> vectors = new ArrayList<>();

    TradeVectorsTest(int version, String file, String genesisFile) {
        story = new TradeStory(version);
        this.file = file;
        this.genesisFile = genesisFile;
        addHistory();
        addRecords();
        addForgeries();
        addMalformed();
        if (version >= 3) {
            addForgedWitness();
            addConsents();
            add("receipt", "short-in-step-0-party-2", story.receipt(6, 1));
            add("receipt", "hold-spent-in-step-1-party-0", story.receipt(6, 3));
            add(
                    "operation",
                    "clearing-of-nothing",
                    MALFORMED,
                    out -> out.u8(18).i64(0).u16(0));
        }
    }

    @Test
    void theyAreThePublishedOnes() throws IOException {
        String csv = vectors.stream()
                .map(each -> String.join(
                        ",",
                        each.layout,
                        each.name,
                        each.verdict,
                        HexFormat.of().formatHex(each.bytes.array())))
                .collect(Collectors.joining("\n", "layout,name,verdict,hex\n", "\n"));
        Path published = TradeStory.VECTORS.resolve(file);
        if (Boolean.getBoolean("granary.rewriteVectors")) {
            Files.writeString(published, csv);
            GenesisFile.write(SignedGenesis.byNobody(story.genesis), published.resolveSibling(genesisFile));
        }
        assertThat(published).hasContent(csv);
        assertThat(GenesisFile.read(published.resolveSibling(genesisFile)).network())
                .isEqualTo(story.genesis.network());
    }

    @Test
    void eachGetsItsVerdict() {
        for (Vector each : vectors) {
            assertThat(verdictOn(each)).as("%s %s", each.layout, each.name).isEqualTo(each.verdict);
        }
    }

    @Test
    void storyHasFewRefusalsAndEveryOperationOfItsVersion() {
        boolean isThird = story.genesis.version() == 3;
        assertThat(story.blocks.stream()
                        .flatMap(block -> Fixture.resultsOf(block).stream())
                        .map(Result::outcome)
                        .filter(outcome -> outcome != Outcome.SETTLED))
                .isEqualTo(
                        isThird
                                ? List.of(
                                        Outcome.WRONG_ASSET,
                                        Outcome.NOT_PERMITTED,
                                        Outcome.INSUFFICIENT_FUNDS,
                                        Outcome.HOLD_SPENT)
                                : List.of(Outcome.WRONG_ASSET));
        assertThat(story.transactions.stream()
                        .flatMap(each -> each.body().operations().stream())
                        .map(Object::getClass)
                        .distinct())
                .hasSize(isThird ? kindsOf(Operation.class) : 10);
    }

    static int kindsOf(Class<?> type) {
        return type.isSealed()
                ? Stream.of(type.getPermittedSubclasses())
                        .mapToInt(TradeVectorsTest::kindsOf)
                        .sum()
                : 1;
    }

    private void addHistory() {
        for (int i = 0; i < story.transactions.size(); i++) {
            Transaction transaction = story.transactions.get(i);
            String name = transaction == story.trade ? "trade" : String.valueOf(i);
            vectors.add(new Vector("transaction", name, VALID, transaction.bytes()));
            add("hash", "body-" + name, transaction.key().bodyHash());
            List<Operation> operations = transaction.body().operations();
            for (int step = 0; step < operations.size(); step++) {
                add("operation", nameOf(operations.get(step)) + "-" + i + "-" + step, operations.get(step));
            }
        }
        for (ExecutedBlock block : story.blocks) {
            add("block-record", String.valueOf(block.height()), block.record());
            for (int index = 0; index < block.entries().count(); index++) {
                Entry entry = block.entries().packed().get(index);
                add("entry", entry.kind() + "-" + entry.sequence(), entry);
                add("hash", "entry-" + entry.sequence(), entry.hash());
            }
        }
        add("seal", "last", story.seal);
        add("receipt", "trade", story.receipt(2, 0));
        add("receipt", "wrong-asset", story.receipt(2, 1));
    }

    private void addRecords() {
        List<RegisterRecord> records = story.ledger.register().records().toList();
        for (int i = 0; i < records.size(); i++) {
            RegisterRecord record = records.get(i);
            String name = nameOf(record) + "-" + i;
            add("record", name, record);
            add("record-proof", name, proofOf(record.key()));
        }
        add("record-proof", "absent-account", proofOf(new RecordKey.OfAccount(99)));
        add("record-proof", "absent-asset", proofOf(new RecordKey.OfAsset(new AssetId(0, "OATS"))));
        add("record-proof", "absent-above-the-highest-key", proofOf(new RecordKey.OfCatalogue(7)));
        add("proven-records", "whole-register", story.ledger.register().prove(LeafRange.page(0)));
        add("proven-records", "last-leaves", story.ledger.register().prove(new LeafRange(2, (records.size() - 1) / 4)));
    }

    private void addForgeries() {
        var key = new RecordKey.OfAccount(TradeStory.BUYER_CASH);
        ProvenRecords truth = story.prove(key);
        RegisterLeaf leaf = truth.leaves().getFirst();
        var buyer = (Account) leaf.record();
        Account richer = RecordEdits.withAmounts(buyer, buyer.balance() + 1, buyer.held(), buyer.entries());
        ProvenRecords before = story.prove(new RecordKey.OfAccount(TradeStory.BUYER_CASH - 1));
        var skipping = new RegisterLeaf(leaf.next(), before.records().getFirst());
        addForgery(
                "changed",
                BAD_PROOF,
                key,
                new ProvenRecords(truth.range(), List.of(new RegisterLeaf(leaf.next(), richer)), truth.path()));
        addForgery(
                "skipped-by-its-neighbour",
                BAD_PROOF,
                key,
                new ProvenRecords(before.range(), List.of(skipping), before.path()));
        addForgery("in-another-slot", BAD_PROOF, key, new ProvenRecords(before.range(), truth.leaves(), truth.path()));
        addForgery("hidden", MALFORMED, key, new ProvenRecords(truth.range(), List.of(), truth.path()));
        addForgery("twice", MALFORMED, key, new ProvenRecords(truth.range(), List.of(leaf, leaf), truth.path()));
        addForgery("absent-by-its-neighbour", MALFORMED, key, before);
    }

    private void addForgery(String name, String verdict, RecordKey key, ProvenRecords proven) {
        add("record-proof", name, verdict, out -> out.put(key).put(proven).put(story.seal));
    }

    private void addForgedWitness() {
        var back = (Operation.Return)
                story.transactions.getLast().body().operations().getFirst();
        vectors.add(new Vector(
                "transaction",
                "return-with-a-forged-witness",
                "bad-signature",
                story.withForgedWitness(back).bytes()));
    }

    private void addMalformed() {
        PublicKey key = story.trade.body().signers().getFirst();
        add("operation", "unknown", MALFORMED, out -> out.u8(11).i64(0));
        add("operation", "unknown-status", MALFORMED, out -> out.u8(6).i64(0).u8(3));
        add(
                "operation",
                "threshold-of-none",
                MALFORMED,
                out -> out.u8(7).i64(0).u8(0).u8(1).put(key));
        add(
                "operation",
                "threshold-above-keys",
                MALFORMED,
                out -> out.u8(7).i64(0).u8(2).u8(1).put(key));
        add(
                "operation",
                "key-twice",
                MALFORMED,
                out -> out.u8(7).i64(0).u8(2).u8(2).put(key).put(key));
        add(
                "operation",
                "code-in-small-letters",
                MALFORMED,
                out -> out.u8(3).u16(0).u8(1).u8('a').i64(0).i64(1));
        add(
                "operation",
                "scale-of-ten",
                MALFORMED,
                out -> out.u8(2).put(TradeStory.CASH).u8(1).u8(1).u8('a').u8(10).i64(0));
        add(
                "operation",
                "name-with-a-line-break",
                MALFORMED,
                out -> out.u8(2)
                        .put(TradeStory.CASH)
                        .u8(1)
                        .u8(2)
                        .u8('a')
                        .u8('\n')
                        .u8(2)
                        .i64(0));
        add(
                "operation",
                "hold-of-step-32",
                MALFORMED,
                out -> out.u8(10).i64(0).put(story.lien.id()).u8(32));
    }

    private void addConsents() {
        Asset euros =
                Asset.definedBy(new Operation.DefineAsset(TradeStory.EUROS, Market.GOODS, 0, IssuerPowers.CONSENT));
        add(
                "record",
                "asset-with-consents",
                euros.withConsents(euros.consents().with(1, Consent.GIVEN).with(3, Consent.WITHDRAWN)));
        AssetId cash = TradeStory.CASH;
        add(
                "operation",
                "unknown-consent",
                MALFORMED,
                out -> out.u8(13).put(cash).u16(1).u8(3));
        add(
                "operation",
                "account-consent-unset",
                MALFORMED,
                out -> out.u8(14).put(cash).i64(5).u8(0));
        addMalformedAsset("no-powers", out -> out.u8(0));
        addMalformedAsset("unknown-power", out -> out.u8(4));
        addMalformedAsset("consent-unset", out -> out.u8(1).u8(1).u8(1).u16(1).u8(0));
        addMalformedAsset(
                "consent-twice",
                out -> out.u8(1).u8(1).u8(2).u16(1).u8(1).u16(1).u8(2));
    }

    private void addMalformedAsset(String name, Encodable powers) {
        add(
                "record",
                name,
                MALFORMED,
                out -> out.u8(2)
                        .put(TradeStory.CASH)
                        .u8(128)
                        .put(powers)
                        .put(Market.GOODS)
                        .i64(0)
                        .i64(0)
                        .i64(0));
    }

    private String verdictOn(Vector vector) {
        Verifier verifier = story.verifier;
        byte[] bytes = vector.bytes.array();
        try {
            return switch (vector.layout) {
                case "transaction" ->
                    wordFor(verifier.batches()
                            .transactions(List.of(vector.bytes))
                            .getFirst());
                case "seal" -> wordFor(verifier.execution().seal(LayoutReader.decode(bytes, Seal::read)));
                case "receipt" -> wordFor(verifier.execution().receipt(LayoutReader.decode(bytes, Receipt::read)));
                case "record-proof" ->
                    wordFor(verifier.register().record(LayoutReader.decode(bytes, RecordProof::read)));
                case "proven-records" ->
                    wordFor(verifier.register()
                            .records(
                                    verifier.execution().seal(story.seal).orThrow(),
                                    LayoutReader.decode(bytes, ProvenRecords::read)));
                case "operation" -> readsBack(bytes, Operation::read);
                case "record" -> readsBack(bytes, RegisterRecord::read);
                case "entry" -> readsBack(bytes, Entry::read);
                case "block-record" -> readsBack(bytes, BlockRecord::read);
                default -> readsBack(bytes, Hash::read);
            };
        } catch (MalformedException e) {
            return MALFORMED;
        }
    }

    private RecordProof proofOf(RecordKey key) {
        return new RecordProof(key, story.prove(key), story.seal);
    }

    private void add(String layout, String name, Encodable value) {
        add(layout, name, VALID, value);
    }

    private void add(String layout, String name, String verdict, Encodable value) {
        vectors.add(new Vector(layout, name, verdict, Bytes.wrap(value.encode())));
    }

    private static String readsBack(byte[] bytes, Function<LayoutReader, Encodable> read) {
        assertThat(LayoutReader.decode(bytes, read).encode()).isEqualTo(bytes);
        return VALID;
    }

    private static String wordFor(Verdict<?> verdict) {
        return verdict instanceof Rejected<?>(Fault fault) ? fault.toString() : VALID;
    }

    private static String nameOf(Object value) {
        return value.getClass()
                .getSimpleName()
                .replaceAll("(?<=.)([A-Z])", "-$1")
                .toLowerCase(Locale.ROOT);
    }
}
