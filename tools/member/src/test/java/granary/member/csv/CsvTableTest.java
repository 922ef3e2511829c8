package granary.member.csv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.client.trade.Amounts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvTableTest {
    private static final CsvTable TABLE =
            new CsvTable(List.of("to", "amount"), List.of("reference", "memo"), List.of("amount"), 1, true);

    @TempDir
    Path dir;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "to,amount,reference\n7,1250.5,a b\n",
                "\ufeffTo,AMOUNT,Reference\r\n\"7\",\"1250.50\",\"a b\"\r\n,,\r\n",
                "to;amount;reference\r\n7;1250,50;a b\r\n",
                "sep=;\nto;amount;reference\n7;1.250,50;a b",
                "to\tamount\treference\r7\t1,250.50\ta b\r",
                "\"Hauling, March\",,\n,,\nto,amount,reference\n7,1250.50,a b",
                ",to,amount,,reference,\n,7,1\u00a0250.50,,a b,\n",
                "to, amount, reference\n7, \"1,250.50\", \"a b\"\n"
            })
    void aFileAsASpreadsheetSavesItReadsAsACleanOne(String text) throws IOException {
        assertThat(read(text)).containsExactly("7 1250.500 a b");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "to,amount,reference\n7,1,250.00\n",
                "to,amount,reference\n7,1,250\n",
                "to,amount,reference\n7,12,50\n",
                "to,amount,reference\n7,1.250,00\n",
                "to,amount,reference\n7,1,250.00,hay\n",
                "to,amount,reference,memo\n7,1,250,000\n",
                "memo,to,amount,reference\n\"two\nlines\",7,1,250.00\n",
                "amount,to,reference\n1,250,77\n"
            })
    void anUnquotedCommaThatMayBelongToTheAmountIsRefused(String text) throws IOException {
        assertThat(read(text)).singleElement().asString().contains("line 2", "may be one number");
    }

    @Test
    void aRowWithOnlyOneReadingIsRead() throws IOException {
        assertThat(read("to,amount,reference\n7,\"1\",\"250\"\n7,1.00,250\n7,150,4471\n7,1.250,x\n"))
                .containsExactly("7 1.000 250", "7 1.000 250", "7 150.000 4471", "7 1.250 x");
        assertThat(read("amount,to,reference\n1,250,hay\n")).containsExactly("250 1.000 hay");
    }

    @ParameterizedTest
    @ValueSource(strings = {"to,amount\n7,\"1,250\"\n", "to;amount\n7;1.250\n", "to\tamount\n7\t1,250\n"})
    void aMarkThatMayGroupThousandsIsRefused(String text) throws IOException {
        assertThat(read(text)).singleElement().asString().contains("line 2", "1250 in some countries");
    }

    @Test
    void aFaultOfTheHeaderIsNamed() throws IOException {
        assertThat(read("to,amount,Remarks\n").getFirst()).contains("\"remarks\" is unknown");
        assertThat(read("to;reference\n").getFirst()).contains("\"amount\" is missing");
        assertThat(read("to,amount,to\n").getFirst()).contains("\"to\" is there twice");
        assertThat(read("7,1\n").getFirst()).contains("no header");
        assertThat(read("to,amount,\n7,1.5,late\n").getFirst()).contains("\"late\" is in column 3, which has no name");
    }

    @Test
    void aFileOverTheLimitIsNotRead() {
        assertThatThrownBy(() -> read("to,amount\n" + "7,1\n".repeat(300_000))).hasMessageContaining("more than 1 MB");
    }

    private List<String> read(String text) throws IOException {
        var found = new ArrayList<String>();
        TABLE.read(
                Files.writeString(dir.resolve("file.csv"), text),
                (line, problem) -> found.add("line " + line + ": " + problem),
                row -> "%d %s %s"
                        .formatted(
                                row.number("to"),
                                Amounts.format(Amounts.parse(row.decimal("amount"), 3), 3),
                                row.text("reference")),
                (_, payment) -> found.add(payment));
        return found;
    }
}
