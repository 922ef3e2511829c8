package granary.cli.pay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.cli.terminal.ControlTotals;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PaymentCsvTest {
    @TempDir
    Path dir;

    private final FileProblems problems = new FileProblems();

    @Test
    void aSpreadsheetsSavingChangesNoPayment() throws IOException {
        List<PaymentRow> plain = read("from,to,amount,asset,reference\n1,2,12.5,USD@1,a b\n");
        List<PaymentRow> saved = read(
                Character.toString(0xfeff) + "Reference,Asset,Amount,To,From\r\n\"a b\",USD@1,12.50, 2,1\r\n,,,,\r\n");

        assertThat(problems.byLine()).isEmpty();
        assertThat(saved).hasSize(1).isEqualTo(plain);
        assertThat(saved.getFirst().payment().reference()).isEqualTo("a b");
    }

    @Test
    void aReferenceThatIsTooLongOrHasTwoLinesIsAProblem() throws IOException {
        read("from,to,amount,asset,reference\n1,2,1,USD@1,%s\n1,2,1,USD@1,\"a\nb\"\n".formatted("x".repeat(141)));

        assertThat(problems.byLine()).extracting(FileProblems.Problem::line).containsExactly(2L, 3L);
    }

    @Test
    void everyBadRowIsNamedByTheLineOnWhichItStarts() throws IOException {
        List<PaymentRow> rows = read("""
                from,to,amount,asset,memo
                1,2,1,USD@1,"two
                lines"

                1,2,1.005,USD@1,
                1,x,1,USD@1,
                1,2,1,000,USD@1,
                1,1,1,USD@1,
                1,2,1,dollars,
                1,2,1,USD@1,fine
                1,2,1,USD@1,"never closed
                1,2,1,USD@1,
                """);

        assertThat(rows).extracting(PaymentRow::line).containsExactly(2L, 10L);
        assertThat(problems.byLine()).extracting(FileProblems.Problem::line).containsExactly(5L, 6L, 7L, 8L, 9L, 11L);
    }

    @Test
    void aWrongHeaderOrNoRowsIsAProblem() throws IOException {
        for (String text : List.of(
                "1,2,3,UNIT@0\n",
                "from,to,amount,asset,amount\n",
                "from,to,amount,asset,fee\n",
                "from,to,amount,asset\n",
                "")) {
            var found = new FileProblems();
            PaymentCsv.read(Files.writeString(dir.resolve("file.csv"), text), new ControlTotals(), _ -> 2, found);

            assertThat(found.byLine()).as(text).hasSize(1);
        }
    }

    /** B3208. Cut anywhere within its last row, a file has a problem. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "from,to,asset,amount\n1,2,USD@1,1250.05",
                "from;to;asset;amount\n1;2;USD@1;1.250,05",
                "from\tto\tasset\tamount\n1\t2\tUSD@1\t1,250.05",
                "from;to;asset;amount\n1;2;USD@1;3,5\n1;2;USD@1;125,05",
                "from,to,amount,asset\n1,2,12,USD@1"
            })
    void aFileWithNoLastLineEndPaysOnlyIfItIsWhole(String text) throws IOException {
        List<PaymentRow> meant = read(text + "\n");
        assertThat(read(text)).isEqualTo(meant);
        assertThat(problems.byLine()).isEmpty();

        for (int end = text.lastIndexOf('\n') + 2; end < text.length(); end++) {
            int before = problems.byLine().size();
            read(text.substring(0, end));

            assertThat(problems.byLine()).as(text.substring(0, end)).hasSizeGreaterThan(before);
        }
    }

    @Test
    void aLatin1FileIsRefusedInPlainWords() throws IOException {
        String text = "from,to,amount,asset,reference\n1,2,1,USD@1,café au lait\n";
        Path file = Files.writeString(dir.resolve("latin1.csv"), text, StandardCharsets.ISO_8859_1);

        assertThatThrownBy(() -> PaymentCsv.read(file, new ControlTotals(), _ -> 2, problems))
                .hasMessageContaining("is not UTF-8 text");
    }

    private List<PaymentRow> read(String text) throws IOException {
        return PaymentCsv.read(Files.writeString(dir.resolve("file.csv"), text), new ControlTotals(), _ -> 2, problems);
    }
}
