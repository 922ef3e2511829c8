package granary.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.client.file.FileKind;
import granary.client.file.FileVerdict;
import granary.client.file.StatementFile;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Ed25519;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.GenesisFile;
import granary.protocol.statement.AccountStatement;
import granary.protocol.verify.Verifier;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Files of the statements in the published vectors. */
class StatementFileTest {
    private static final Path VECTORS = Path.of("../..", "docs", "vectors");
    private static final Genesis GENESIS = GenesisFile.read(VECTORS.resolve("genesis.json"));
    private static final Verifier VERIFIER = new Verifier(GENESIS, Ed25519.SCHEME);

    @Test
    void aFileIsGenuineJustWhenItsStatementIs() throws IOException {
        for (String[] vector : vectors()) {
            StatementFile file = fileOf(vector);
            for (String text : List.of(file.toJson(GENESIS), file.toCsv())) {
                assertThat(FileKind.of(text)).isEqualTo(FileKind.STATEMENT);
                assertThat(StatementFile.check(text, VERIFIER).equals(new FileVerdict.Genuine<>(file)))
                        .as(vector[0])
                        .isEqualTo(vector[1].equals("valid"));
            }
        }
    }

    @Test
    void theJsonThatIsWrittenPieceByPieceIsTheSame() throws IOException {
        for (String[] vector : vectors()) {
            var text = new StringWriter();

            fileOf(vector).writeJson(GENESIS, text);

            assertThat(text).hasToString(fileOf(vector).toJson(GENESIS));
        }
    }

    @Test
    void theFilesAreThePublishedOnes() throws IOException {
        StatementFile file = named("statement-whole");
        if (Boolean.getBoolean("granary.rewriteVectors")) {
            Files.writeString(VECTORS.resolve("statement-file.json"), file.toJson(GENESIS));
            Files.writeString(VECTORS.resolve("statement-file.csv"), file.toCsv());
        }

        assertThat(VECTORS.resolve("statement-file.json")).hasContent(file.toJson(GENESIS));
        assertThat(VECTORS.resolve("statement-file.csv")).hasContent(file.toCsv());
    }

    @Test
    void noCellOfTheTableCanBeChanged() throws IOException {
        List<String> lines = named("statement-past").toCsv().lines().toList();
        for (int line = 0; line < lines.size(); line++) {
            for (int column = 0; column < lines.get(line).split(",", -1).length; column++) {
                String[] cells = lines.get(line).split(",", -1);
                cells[column] += "1";
                var edited = new ArrayList<>(lines);
                edited.set(line, String.join(",", cells));
                assertThat(isGenuine(String.join("\n", edited)))
                        .as("line %d, column %d", line, column)
                        .isFalse();
            }
        }
    }

    @Test
    void noRowOfTheTableCanBeDroppedOrRepeated() throws IOException {
        List<String> lines = named("statement-whole").toCsv().lines().toList();
        assertThat(isGenuine("\uFEFF" + String.join("\n", lines)))
                .as("as another program might save it")
                .isTrue();
        for (int line = 0; line < lines.size(); line++) {
            var dropped = new ArrayList<>(lines);
            var repeated = new ArrayList<>(lines);
            repeated.add(line, dropped.remove(line));
            assertThat(isGenuine(String.join("\n", dropped)))
                    .as("without line %d", line)
                    .isFalse();
            assertThat(isGenuine(String.join("\n", repeated)))
                    .as("with line %d twice", line)
                    .isFalse();
        }
    }

    @Test
    void anEditIsNamed() throws IOException {
        StatementFile file = named("statement-whole");

        assertThat(StatementFile.check(file.toJson(GENESIS).replace("-123.45", "-23.45"), VERIFIER))
                .isEqualTo(new FileVerdict.NotGenuine<>(
                        "\"entries[2].amount\" is \"-23.45\", but the proof shows \"-123.45\""));
        assertThat(StatementFile.check(file.toCsv().replace("-123.45", "-23.45"), VERIFIER))
                .isEqualTo(
                        new FileVerdict.NotGenuine<>("in line 5, amount is \"-23.45\", but the proof shows \"-123.45\""
                                + ". If a spreadsheet has saved it, verify the original"));
        assertThatThrownBy(() -> StatementFile.check(file.toCsv().replace(',', ';'), VERIFIER))
                .hasMessageContainingAll("separators", "spreadsheet");
        assertThat(isGenuine(file.toJson(GENESIS).replace("\"scale\" : 2", "\"scale\" : 0")))
                .isFalse();
    }

    private static boolean isGenuine(String text) {
        try {
            return StatementFile.check(text, VERIFIER) instanceof FileVerdict.Genuine;
        } catch (MalformedException e) {
            return false;
        }
    }

    private static StatementFile named(String name) throws IOException {
        return fileOf(vectors().stream()
                .filter(vector -> vector[0].equals(name))
                .findFirst()
                .orElseThrow());
    }

    private static StatementFile fileOf(String[] vector) {
        return new StatementFile(LayoutReader.decode(HexFormat.of().parseHex(vector[2]), AccountStatement::read));
    }

    private static List<String[]> vectors() throws IOException {
        return Files.readAllLines(VECTORS.resolve("statements.csv")).stream()
                .filter(line -> line.startsWith("statement-"))
                .map(line -> line.split(",", -1))
                .toList();
    }
}
