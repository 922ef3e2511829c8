package granary.client;

import static granary.client.EpochVectors.FOUNDING;
import static granary.client.EpochVectors.ROWS;
import static granary.client.EpochVectors.VECTORS;
import static granary.client.EpochVectors.hexOf;
import static granary.client.EpochVectors.knowing;
import static org.assertj.core.api.Assertions.assertThat;

import granary.client.EpochVectors.Row;
import granary.client.file.FileKind;
import granary.client.file.FileVerdict;
import granary.client.file.HandoverFile;
import granary.client.file.PaymentFile;
import granary.client.file.ProofFile;
import granary.client.file.ReceiptFile;
import granary.client.file.StatementFile;
import granary.client.sign.Wallet;
import granary.client.trade.Draft;
import granary.client.trade.DraftSummary;
import granary.client.trade.ProofBundle;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Epoch;
import granary.protocol.register.RecordKey;
import granary.protocol.state.OutcomeProof;
import granary.protocol.state.Receipt;
import granary.protocol.statement.AccountStatement;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Operation;
import granary.protocol.verify.Verifier;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Holds the proof files to the published verdicts on epochs, and publishes the true ones for {@code epochs.test.ts}. */
class EpochFilesTest {
    @Test
    void everyFileHasItsRowsVerdict() {
        assertThat(ROWS).isNotEmpty().allSatisfy(row -> {
            Verifier reader = knowing(row.known());
            textsOf(row, reader.epoch())
                    .forEach(text -> assertThat(verdictOn(text, reader))
                            .as("%s %s", row.query(), row.name())
                            .isEqualTo(row.verdict()));
        });
    }

    @Test
    void aFileCarriesTheHandoversThatItNeedsAndNoMore() throws IOException {
        List<String> texts = trueTexts(knowing("first second").epoch());
        String csv = texts.stream()
                .map(text -> Base64.getEncoder().encodeToString(text.getBytes(StandardCharsets.UTF_8)))
                .collect(Collectors.joining("\n", "file\n", "\n"));
        if (Boolean.getBoolean("granary.rewriteVectors")) {
            Files.writeString(VECTORS.resolve("epoch-files.csv"), csv);
        }

        assertThat(VECTORS.resolve("epoch-files.csv")).hasContent(csv);
        assertThat(texts).hasSize(4).allSatisfy(text -> {
            assertThat(text).contains(hexOf("first")).doesNotContain(hexOf("second"));
            assertThat(verdictOn(text, FOUNDING)).isEqualTo("proven");
            assertThat(verdictOn(text, knowing("other-signers"))).isEqualTo("proven");
            assertThat(verdictOn(text, knowing("rival"))).isEqualTo("unproven");
            assertThat(verdictOn(text.replace(hexOf("first"), hexOf("too-few-orderers")), FOUNDING))
                    .isEqualTo("unproven");
        });
    }

    @Test
    void aFileWrittenWithGenesisAloneNeedsAReaderWhoHasTheHandovers() {
        Verifier reader = HandoverFile.read(
                HandoverFile.toJson(knowing("first second").epoch(), 0).toString(), FOUNDING);

        assertThat(trueTexts(FOUNDING.epoch())).hasSize(4).allSatisfy(text -> {
            assertThat(check(text, FOUNDING)).isInstanceOf(FileVerdict.LacksHandover.class);
            assertThat(verdictOn(text, reader)).isEqualTo("historic");
        });
    }

    @Test
    void noTrueFileIsCalledFalseWhicheverHandoversItAndItsReaderLack() {
        assertThat(ROWS).filteredOn(row -> !row.verdict().equals("unproven")).allSatisfy(row -> {
            for (String text : textsOf(row, FOUNDING.epoch())) {
                assertThat(check(text, FOUNDING)).as(row.name()).isNotInstanceOf(FileVerdict.NotGenuine.class);
                assertThat(check(text, knowing("first"))).as(row.name()).isNotInstanceOf(FileVerdict.NotGenuine.class);
            }
        });
        assertThat(trueTexts(knowing("first").epoch()))
                .allSatisfy(text -> assertThat(check(text.replace(hexOf("first"), hexOf("second")), FOUNDING))
                        .isInstanceOf(FileVerdict.LacksHandover.class));
    }

    @Test
    void aDraftCarriesItsHandoversAndWarnsOnceItsEpochHasEnded() {
        AccountStatement statement = AccountStatement.read(
                EpochVectors.row("statement", "epoch-1-present").in());
        var proofs = new ProofBundle(
                knowing("first").epoch(),
                key -> key instanceof RecordKey.OfAccount ? statement.accountProof() : statement.assetProof());
        String text = Draft.of(
                        Draft.idOpeningAt(FOUNDING.genesis(), statement.toMillis()),
                        List.of(new Operation.Rekey(
                                4, Keyring.of(SampleGenesis.signer("heir").publicKey()))),
                        "",
                        Bytes.EMPTY,
                        proofs,
                        new NoKeys(),
                        List.of())
                .toJson()
                .toString();

        assertThat(DraftSummary.of(Draft.read(text, FOUNDING), Set.of()).text()).doesNotContain("WARNING");
        assertThat(DraftSummary.of(Draft.read(text, knowing("first second")), Set.of())
                        .text())
                .contains("WARNING: its proofs are of an epoch that has ended");
        assertThat(Draft.read(text, FOUNDING).toJson().toString()).isEqualTo(text);
    }

    private List<String> trueTexts(Epoch writer) {
        return ROWS.stream()
                .filter(row -> row.name().equals("epoch-1-present"))
                .flatMap(row -> textsOf(row, writer).stream())
                .toList();
    }

    private static List<String> textsOf(Row row, Epoch writer) {
        return switch (row.query()) {
            case "outcome" ->
                List.of(new ReceiptFile(row.transaction(), OutcomeProof.own(Receipt.read(row.in()))).toJson(writer));
            case "payment" -> List.of(PaymentFile.read(row.in()).toJson(writer));
            case "statement" -> {
                var file = new StatementFile(AccountStatement.read(row.in()));
                yield List.of(file.toJson(writer), file.toCsv(writer));
            }
            default -> List.of();
        };
    }

    private static FileVerdict<? extends ProofFile> check(String text, Verifier reader) {
        return switch (FileKind.of(text)) {
            case RECEIPT, OTHER -> ReceiptFile.check(text, reader);
            case PAYMENT -> PaymentFile.check(text, reader);
            case STATEMENT -> StatementFile.check(text, reader);
        };
    }

    private static String verdictOn(String text, Verifier reader) {
        if (check(text, reader) instanceof FileVerdict.Genuine<? extends ProofFile> genuine) {
            return genuine.file().isHistoric(reader.epoch()) ? "historic" : "proven";
        }
        return "unproven";
    }

    private record NoKeys() implements Wallet {
        @Override
        public Optional<Signer> signer(long account, PublicKey key) {
            return Optional.empty();
        }

        @Override
        public Optional<Signer> memberKey(int member) {
            return Optional.empty();
        }
    }
}
