package granary.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.file.FileKind;
import granary.client.file.FileVerdict;
import granary.client.file.PaymentFile;
import granary.client.file.ReceiptFile;
import granary.client.file.StatementFile;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Ed25519;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.GenesisFile;
import granary.protocol.state.OutcomeProof;
import granary.protocol.state.Receipt;
import granary.protocol.statement.AccountStatement;
import granary.protocol.transaction.Transaction;
import granary.protocol.verify.Verifier;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Writes the true proofs of the published verdicts as files, which {@code files.test.ts} must take for the same. */
class FileVectorsTest {
    private static final Path VECTORS = Path.of("../..", "docs", "vectors");
    private static final Genesis GENESIS = GenesisFile.read(VECTORS.resolve("genesis.json"));
    private static final Verifier VERIFIER = new Verifier(GENESIS, Ed25519.SCHEME);

    private record Sample(String name, FileKind kind, String text) {}

    @Test
    void theyAreThePublishedOnes() throws IOException {
        String csv = samples().stream()
                .map(sample -> String.join(
                        ",",
                        sample.name(),
                        sample.kind().name().toLowerCase(Locale.ROOT),
                        Base64.getEncoder().encodeToString(sample.text().getBytes(StandardCharsets.UTF_8))))
                .collect(Collectors.joining("\n", "name,kind,file\n", "\n"));
        if (Boolean.getBoolean("granary.rewriteVectors")) {
            Files.writeString(VECTORS.resolve("files.csv"), csv);
        }
        assertThat(VECTORS.resolve("files.csv")).hasContent(csv);
    }

    @Test
    void aTrueFileIsTakenForItsKindAndVerifiesWhateverItsReference() throws IOException {
        for (Sample sample : samples()) {
            FileVerdict<?> verdict = switch (FileKind.of(sample.text())) {
                case RECEIPT, OTHER -> ReceiptFile.check(sample.text(), VERIFIER);
                case PAYMENT -> PaymentFile.check(sample.text(), VERIFIER);
                case STATEMENT -> StatementFile.check(sample.text(), VERIFIER);
            };

            assertThat(FileKind.of(sample.text())).as(sample.name()).isEqualTo(sample.kind());
            assertThat(verdict).as(sample.name()).isInstanceOf(FileVerdict.Genuine.class);
        }
    }

    @Test
    void aRefusalSaysWhatItLeavesOpenAndIsNotGenuineWithoutThat() throws IOException {
        List<Sample> refusals = samples().stream()
                .filter(sample -> sample.text().contains("\"refused:"))
                .toList();

        assertThat(refusals).hasSize(4).allSatisfy(sample -> {
            assertThat(sample.text()).contains("\"signers\"", "may have gone through");
            assertThat(ReceiptFile.check(sample.text().replaceFirst("\"caution\".*", ""), VERIFIER))
                    .isEqualTo(new FileVerdict.NotGenuine<>("\"caution\" is missing"));
        });
    }

    private static List<Sample> samples() throws IOException {
        return Files.readAllLines(VECTORS.resolve("verdicts.csv")).stream()
                .map(line -> line.split(",", -1))
                .filter(row -> !row[2].equals("unproven"))
                .flatMap(FileVectorsTest::filesOf)
                .toList();
    }

    private static Stream<Sample> filesOf(String[] row) {
        String name = row[1];
        return switch (row[0]) {
            case "outcome" -> {
                var proof = new OutcomeProof(
                        decode(row[4], Receipt::read),
                        Optional.of(row[5])
                                .filter(hex -> !hex.isEmpty())
                                .map(hex -> decode(hex, CommitteeSignatures::read)));
                var transaction = Transaction.parse(Bytes.wrap(HexFormat.of().parseHex(row[3])));
                yield Stream.of(
                        new Sample(name, FileKind.RECEIPT, new ReceiptFile(transaction, proof).toJson(GENESIS)));
            }
            case "payment" ->
                Stream.of(new Sample(
                        name,
                        FileKind.PAYMENT,
                        decode(row[4], PaymentFile::read).toJson(GENESIS)));
            case "statement" -> {
                var file = new StatementFile(decode(row[4], AccountStatement::read));
                yield Stream.of(
                        new Sample(name + "-json", FileKind.STATEMENT, file.toJson(GENESIS)),
                        new Sample(name + "-csv", FileKind.STATEMENT, file.toCsv()));
            }
            default -> Stream.empty();
        };
    }

    private static <T> T decode(String hex, Function<LayoutReader, T> read) {
        return LayoutReader.decode(HexFormat.of().parseHex(hex), read);
    }
}
