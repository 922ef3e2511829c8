package granary.files.csv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.client.trade.Amounts;
import granary.protocol.codec.MalformedException;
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
                "sep=;\nto;amount;reference\n7;1.250,50;\"a b\"",
                "to\tamount\treference\r7\t1,250.50\ta b\r",
                "\"Hauling, March\",,\n,,\nto,amount,reference\n7,1250.50,a b\n,,",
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
                "to,amount,reference\n7,1, 250\n",
                "to,amount,reference\n7,1 ,\u00a0250.00\n",
                "to,amount,reference\n7,1,250.0000\n",
                "to,amount,reference\n7,1,250.00 USD\n",
                "to,amount,reference\n7,1,250.00 bu\n",
                "to,amount,reference\n7,12,5000\n",
                "to,amount,reference\n7,1.250,-\n",
                "to,amount,reference,memo\n7,1,25,000.00\n",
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

    @ParameterizedTest
    @ValueSource(
            strings = {
                "to,reference,amount,memo\n7,Invoices 12,13,1500.00\n",
                "to,reference,amount,memo\n7,Invoices 12, 13, 1500.00\n",
                "to,reference,amount,memo\n7,Invoices 12,13,1500.000000\n",
                "to,reference,amount,memo\n7,Invoices 12,13,$1500.00\n",
                "to,reference,amount,memo\n7,Invoices 12,13,\"1,500.00\"\n",
                "to,reference,amount,memo\n7,Tickets 4471.1,4471.2,1500.00\n",
                "reference,to,amount,memo\nInvoices 12,13,7,1500.00\n",
                "to,reference,amount,memo\n7,Invoices 12,13,1 500.00\n",
                "to,reference,amount,memo\n7,Invoices 12,13,1\u00a0500.00\n",
                "to,reference,amount,memo\n7,Invoices 12,13,1\u202f500.00 EUR\n",
                "to,reference,amount,memo\n7,Invoices 12,13,1'500\n",
                "to,reference,amount,memo\n7,Invoices 12,13,\"1.500,00\"\n",
                "to,reference,amount,memo\n7,Invoices 12,13,\"1,21,500.00\"\n",
                "to,reference,amount,memo\n7,Invoices 12,13,1500.-\n",
                "to,reference,amount,memo\n7,Invoices 12,13,1500.00 eur\n",
                "to,reference,amount,memo\n7,Invoices 12,13,EUR 1500.00\n",
                "to,reference,amount,memo\n7,Invoices 12,13,US$1500.00\n",
                "to,reference,amount,memo\n7,Invoices 12,13,+1500.00\n",
                "to;reference;amount;memo\n7;Tickets 12,10;13,10;1500,00\n",
                "to;reference;amount;memo\n7;Lieferung 14.01;15.01;1500,00\n",
                "to;reference;amount;memo\n7;Tickets 12,10;13,10;1500,5\n",
                "to;reference;amount;memo\n7;Invoices 12;13;1500,00\n",
                "to|reference|amount|memo\n7|Invoices 12|13|1500.00\n"
            })
    void anUnquotedCommaThatMayHaveMovedTheAmountIsRefused(String text) throws IOException {
        assertThat(read(text))
                .singleElement()
                .asString()
                .contains(
                        "line 2",
                        "may be one cell",
                        text.substring(text.lastIndexOf("500")).replaceAll("[\"\n]", ""));
    }

    @Test
    void aNumberAfterTheAmountIsNoDoubtIfItIsWholeOrTheTextBeforeIsQuotedOrEmpty() throws IOException {
        assertThat(read("to,reference,amount,memo\n7,\"a\",13,1500.00\n7,,13.00,12.5\n7,c,13,4471\n"))
                .containsExactly("7 13.000 a", "7 13.000 ", "7 13.000 c");
        assertThat(read("to;reference;amount;memo\n7;rent;13,50;01.02.2027\n7;hay;13;12 34 56\n"))
                .containsExactly("7 13.500 rent", "7 13.000 hay");
    }

    @ParameterizedTest
    @ValueSource(strings = {"13,50;2027.001", "13,50;123 456 789", "13,5;INV 100 200", "13,5;12.5 ton"})
    void aSpreadsheetsRowIsNotDoubtedForANumberThatIsUnlikeItsAmount(String cells) throws IOException {
        assertThat(read("to;reference;amount;memo\n7;rent;" + cells + "\n")).containsExactly("7 13.500 rent");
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

    @ParameterizedTest
    @ValueSource(strings = {"\"2.480,5\"", "1.250.000", "\"0,5\"", "980", "980\n9,5000", "\"0,5\"\n9,0.5"})
    void aPointIsNotTakenForDecimalIfItsColumnMayGroupByPoints(String other) throws IOException {
        assertThat(read("to,amount\n7,1.250\n8," + other + "\n").getLast()).contains("line 2: 1.250 is 1250", "line 3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"980.000", "980\n9,0.5", "980\n9,50000", "\"1,250.5\""})
    void aPointIsDecimalIfItsColumnAgrees(String other) throws IOException {
        assertThat(read("to,amount\n7,1.250\n8," + other + "\n"))
                .contains("7 1.250 ")
                .noneMatch(row -> row.contains("line"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Hauling\n8;500\nto,amount\n",
                "\n\"8,500\"\nto,amount\n",
                "\n8 500\nto,amount\n",
                "\n8\t1.250\nto;amount\n",
                "\"Hauling\n8,500\n10\"\nto,amount\n"
            })
    void aRowAboveTheHeaderIsNoTitle(String text) throws IOException {
        assertThat(read(text)).singleElement().asString().contains("line 2", "above the header");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "to\tamount\tmemo\n7\t1\t\"Big Red\n8\t2\tauger 10\"\n",
                "to,amount,memo\r7,1,\"\r8,2,\"\r",
                "memo;to;amount\n\"Big Red;7;1,5\nauger 10\";8;2\n",
                "to|memo|amount\n7|\"Big Red|1\n8|auger 10\"|2\n"
            })
    void aQuoteSwallowsNoRow(String text) throws IOException {
        assertThat(read(text)).singleElement().asString().contains("line 2", "line 3", "quote");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "7 1 250 USD\nto,amount,asset\n",
                "7 1\u00a0250\u00a0000.50 USD ticket 4\nto,amount,asset\n",
                "USD 7 1 250\nasset,to,amount\n",
                "ticket 4 7 1250 USD\nmemo,to,amount,asset\n",
                "to,amount,asset,memo\n8,1,USD,\"Big Red\n7 1 250 USD auger 10\"\n"
            })
    void aRowWithSpacesForSeparatorsIsNeverSkipped(String text) throws IOException {
        var problems = new ArrayList<String>();

        new CsvTable(List.of("to", "amount", "asset"), List.of("memo"), List.of("amount"), 1, true)
                .read(
                        Files.writeString(dir.resolve("file.csv"), text),
                        false,
                        (_, problem) -> problems.add(problem),
                        new RowReader<>(
                                row -> {
                                    MalformedException.require(row.text("asset").equals("USD"), "no such asset");
                                    return row.number("to") + Amounts.parse(row.decimal("amount"), 2);
                                },
                                (_, _) -> false,
                                (_, _) -> {}));

        assertThat(problems).singleElement().asString().contains("looks like a row");
    }

    @Test
    void aFileOfNothingButTitlesIsRefusedThoughItsHeaderIsOptional() throws IOException {
        var problems = new ArrayList<String>();

        new CsvTable(List.of("to", "amount"), List.of(), List.of(), 1, false)
                .read(
                        Files.writeString(dir.resolve("file.csv"), "\"to,amount\"\n\"7,1\"\n"),
                        false,
                        (_, problem) -> problems.add(problem),
                        new RowReader<>(row -> row.number("to"), (_, _) -> false, (_, _) -> {}));

        assertThat(problems).singleElement().asString().contains("no header");
    }

    @Test
    void titlesAndMemosMayHaveNumbersAndLineBreaks() throws IOException {
        assertThat(read("Hauling 12 March 2027\nto,amount,memo\n7,1,\"Mill, gate 4\n12 Main St, Fargo\"\n8,2,\n"))
                .containsExactly("7 1.000 ", "8 2.000 ");
    }

    @Test
    void aNumberThatASpreadsheetMayHaveRoundedIsRefusedUnlessItIsText() throws IOException {
        assertThat(read("to,amount\n5295247999369220,1\n"))
                .singleElement()
                .asString()
                .contains("line 2", "last digit");
        assertThat(read("to,amount\n'5295247999369220,1\n5295247999369227,1\n529524799936920,1\n"))
                .containsExactly("5295247999369220 1.000 ", "5295247999369227 1.000 ", "529524799936920 1.000 ");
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

    /** B3208. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "to,amount\n7,12",
                "to,amount\n7,1250.12",
                "to,amount\n7,12 ",
                "to;amount\n7;1.250.000",
                "amount,to\n700,85",
                "to,amount,reference\n7,1.5,invoice 44",
                "to,amount,reference\n7,1.5,auger 10\"",
                "to,amount,reference\n7,1.5,"
            })
    void aLastCellThatMayBeCutIsRefusedUntilItsLineHasAnEnd(String text) throws IOException {
        assertThat(read(text).getLast()).contains("line 2", "may have been cut", "add a line end");
        assertThat(read(text + "\n")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "to,amount\n7,1250.125",
                "to;amount\n7;1.250,125",
                "amount,to\n700,\"85\"",
                "to,amount,reference\n7,1.5,\"auger 10\"\"\"",
                "amount,to,\n700,85,",
                "amount,to\n700,85\n "
            })
    void aLastCellThatIsWholeByItsFormNeedsNoLineEnd(String text) throws IOException {
        assertThat(read(text)).hasSize(1).isEqualTo(read(text + "\n"));
    }

    @Test
    void aTotalVouchesOnlyForAnAmount() throws IOException {
        assertThat(read("to,amount\n7,12", true)).containsExactly("7 12.000 ");
        assertThat(read("to,reference,amount,memo\n7,lot 12,13,1525\n", true)).containsExactly("7 13.000 lot 12");
        assertThat(read("amount,to\n700,85", true).getLast()).contains("may have been cut");
        assertThat(read("amount,reference,to,memo\n1.5,Lots 12,13,7\n", true).getLast())
                .contains("may be one cell");
    }

    /** B3208. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "to,reference,amount,memo\n7,Invoices 12,13,1525\n",
                "to,reference,amount,memo\n7,Main Street, 12,1525\n",
                "to,reference,amount,memo,\n7,Invoices 12,13,1525,\n",
                "to;reference;amount;memo\n7;Tickets 12,10;13,10;1525\n",
                "amount,reference,to,memo\n1.5,Invoices 12,13,1525\n"
            })
    void aTextThatSeemsToGoOnInTheNextCellIsRefused(String text) throws IOException {
        assertThat(read(text)).singleElement().asString().contains("line 2", "may be one cell", "then 1525");
    }

    @Test
    void aTextThatEndsInANumberIsNoDoubtIfItIsQuotedOrUnlikeTheAmount() throws IOException {
        assertThat(read("to,reference,amount,memo\n7,\"lot 12\",13,1525\n7,lot 12,13.00,1525\n7,lot 12,13,hay\n"))
                .containsExactly("7 13.000 lot 12", "7 13.000 lot 12", "7 13.000 lot 12");
    }

    private List<String> read(String text) throws IOException {
        return read(text, false);
    }

    private List<String> read(String text, boolean hasTotal) throws IOException {
        var found = new ArrayList<String>();
        TABLE.read(
                Files.writeString(dir.resolve("file.csv"), text),
                hasTotal,
                (line, problem) -> found.add("line " + line + ": " + problem),
                new RowReader<>(
                        row -> "%d %s %s"
                                .formatted(
                                        row.number("to"),
                                        Amounts.format(Amounts.parse(row.decimal("amount"), 3), 3),
                                        row.text("reference")),
                        (cell, _) -> cell.hasAllPlacesOf(3),
                        (_, payment) -> found.add(payment)));
        return found;
    }
}
