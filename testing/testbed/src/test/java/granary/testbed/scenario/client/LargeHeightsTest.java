package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.file.FileVerdict;
import granary.client.file.ReceiptFile;
import granary.client.file.StatementFile;
import granary.execution.ledger.ExecutedBlock;
import granary.execution.ledger.Ledger;
import granary.execution.ledger.history.HistoryFrontier;
import granary.execution.ledger.history.LedgerHead;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.GenesisFile;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signable;
import granary.protocol.register.OpeningAccounts;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.state.OutcomeProof;
import granary.protocol.state.ProvenBlock;
import granary.protocol.state.Receipt;
import granary.protocol.state.Seal;
import granary.protocol.state.StateSummary;
import granary.protocol.statement.AccountStatement;
import granary.protocol.statement.EntryChainPage;
import granary.protocol.transaction.Goods;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.protocol.verify.Verifier;
import granary.testbed.sim.TestGenesis;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A busy ledger passes height 2³¹ in its seventh year. The real ledger runs across that height from a made-up history, and the
 * TypeScript client verifies the same files.
 */
class LargeHeightsTest {
    private static final Path VECTORS = Path.of("../../docs/vectors");
    private static final List<Long> CROSSED = List.of(1L << 31, 1L << 32);

    private record Vector(String kind, long height, String text) {}

    private final Genesis genesis = GenesisFile.read(VECTORS.resolve("genesis.json"));
    private final Verifier verifier = new Verifier(genesis, Ed25519.SCHEME);
    private final List<Vector> vectors =
            CROSSED.stream().flatMap(height -> filesAround(height).stream()).toList();

    @Test
    void receiptsAndStatementsVerifyOnEitherSideAndOnlyAtTheirOwnHeight() {
        for (Vector vector : vectors) {
            String wrapped =
                    vector.text.replace("height\" : " + vector.height, "height\" : " + (vector.height + (1L << 32)));

            assertThat(check(vector.kind, vector.text)).isInstanceOf(FileVerdict.Genuine.class);
            assertThat(check(vector.kind, wrapped)).isInstanceOf(FileVerdict.NotGenuine.class);
        }
    }

    @Test
    void theyAreThePublishedOnes() throws IOException {
        String csv = vectors.stream()
                .map(each -> each.kind + "," + each.height + ","
                        + Base64.getEncoder().encodeToString(each.text.getBytes(StandardCharsets.UTF_8)))
                .collect(Collectors.joining("\n", "kind,height,file\n", "\n"));
        Path published = VECTORS.resolve("large-heights.csv");
        if (Boolean.getBoolean("granary.rewriteVectors")) {
            Files.writeString(published, csv);
        }
        assertThat(published).hasContent(csv);
    }

    private FileVerdict<?> check(String kind, String text) {
        return kind.equals("receipt") ? ReceiptFile.check(text, verifier) : StatementFile.check(text, verifier);
    }

    private List<Vector> filesAround(long crossed) {
        Ledger ledger = ledgerAt(crossed - 2);
        var subtrees = new HashMap<HistoryFrontier.Subtree, Hash>();
        HistoryFrontier.peaksOf(crossed - 2)
                .forEach(peak -> subtrees.put(peak, ledger.head().history().peak(peak.level())));
        var ran = new LinkedHashMap<Transaction, ExecutedBlock>();
        while (ran.size() < 4) {
            BlockHeader parent = ledger.head().header();
            Transaction transfer = transferAt(parent.timeMillis());
            Block next = Block.after(
                    parent,
                    parent.view() + 1,
                    parent.timeMillis() + 100,
                    AvailabilityCertificate.EMPTY,
                    Reservations.FULL);
            ExecutedBlock block = ledger.apply(next.header(), List.of(transfer));
            IntStream.range(0, block.completed().size())
                    .forEach(level -> subtrees.put(
                            new HistoryFrontier.Subtree(level, block.height()),
                            block.completed().get(level)));
            ran.put(transfer, block);
        }
        Seal seal = seal(ledger.head());
        var files = new ArrayList<Vector>();
        ran.forEach((transfer, block) -> {
            var proven = new ProvenBlock(block.record(), ledger.head().history().path(block.height(), subtrees::get));
            var receipt = new Receipt(block.tree().prove(0), proven, seal);
            files.add(new Vector(
                    "receipt", block.height(), new ReceiptFile(transfer, OutcomeProof.own(receipt)).toJson(genesis)));
        });
        Function<RecordKey, RecordProof> proof =
                key -> new RecordProof(key, ledger.register().prove(key), seal);
        var statement = new AccountStatement(
                genesis.createdMillis(),
                seal.timeMillis() + 1,
                proof.apply(new RecordKey.OfAccount(0)),
                proof.apply(new RecordKey.OfAsset(TestGenesis.ASSET)),
                new EntryChainPage(
                        ran.values().stream()
                                .map(block -> block.entries().packed().get(0))
                                .toList(),
                        Optional.empty()));
        files.add(new Vector("statement", seal.height(), new StatementFile(statement).toJson(genesis)));
        return files;
    }

    private Ledger ledgerAt(long height) {
        var opening = OpeningAccounts.of(
                List.of(new Operation.DefineAsset(TestGenesis.ASSET, new Goods.Currency("units", 0), 0)),
                IntStream.range(0, 5)
                        .mapToObj(number -> new OpeningAccounts.Opening(
                                number,
                                TestGenesis.ASSET,
                                Keyring.of(key("account:" + number).publicKey()),
                                1000)));
        Ledger young = Ledger.open(genesis, opening, 1);
        var history = new HistoryFrontier(
                height,
                IntStream.range(0, Long.bitCount(height))
                        .mapToObj(peak -> new Hash(peak, 1, 2, 3))
                        .toList());
        var header = new BlockHeader(
                height, height, height - 1, Hash.ZERO, genesis.createdMillis() + 100 * height, Hash.ZERO);
        var state = new StateSummary(young.register().size(), young.register().root(), history.root());
        return new Ledger(
                genesis,
                new LedgerHead(header, state, Hash.ZERO, history),
                young.register(),
                young.window(),
                young.keys());
    }

    private Transaction transferAt(long timeMillis) {
        Signer payer = key("account:0");
        var id = new TransactionId(timeMillis << 16 | 0x7000, 1L << 63);
        return Transaction.signAlone(
                genesis,
                TransactionBody.transfer(genesis, id, payer.publicKey(), new Operation.Transfer(0, 1, 5), Bytes.EMPTY),
                payer);
    }

    private Seal seal(LedgerHead head) {
        Vote vote = Vote.toFinalize(head.header().view(), head.header().digest());
        return new Seal(
                head.attestation(),
                quorum(Layer.EXECUTION, head.attestation()),
                new VoteCertificate(vote, quorum(Layer.ORDERING, vote)),
                head.state());
    }

    private CommitteeSignatures quorum(Layer layer, Signable statement) {
        return new CommitteeSignatures(IntStream.range(
                        0, genesis.committee(layer).quorum())
                .mapToObj(index -> new CommitteeSignatures.Entry(
                        index, key(new NodeId(layer, index).toString()).sign(genesis.bytesToSign(statement))))
                .toList());
    }

    private static Signer key(String name) {
        return Ed25519.SCHEME.signer(Arrays.copyOf(name.getBytes(StandardCharsets.UTF_8), 32));
    }
}
