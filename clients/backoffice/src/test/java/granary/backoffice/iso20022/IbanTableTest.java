package granary.backoffice.iso20022;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IbanTableTest {
    @TempDir
    Path dir;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DE83999900010000010030,1\n",
                "account,iban\n1,DE83999900010000010030",
                "IBANs of 2027,\n\niban,account\nDE83999900010000010030,1\n",
                "sep=;\niban;account\nDE83999900010000010030;1\n",
                "iban,account\r\nde83 9999 0001 0000 0100 30,1\r\n",
                "\ufeffIBAN,ACCOUNT\r\nDE83999900010000010030,1\r\n,\r\n",
                "\"account\";\"iban\"\n\"1\";\"DE83999900010000010030\"\n"
            })
    void aTableIsReadAsPeopleSaveIt(String text) throws IOException {
        assertThat(read(text).accounts()).isEqualTo(Map.of("DE83999900010000010030", 1L));
    }

    @Test
    void everyBadRowIsNamed() {
        assertThatThrownBy(() -> read("iban,account\nDE831,1\nDE831,2\n831,3\nDE832,x\n"))
                .hasMessageContainingAll("line 3: an earlier row", "line 4: \"831\" is not an IBAN", "line 5: \"x\"");
    }

    @Test
    void aNumberThatMayBeCutIsNotPaid() throws IOException {
        String cut = "iban,account\nDE831,10030\nDE832,100";
        var last = new AccountName(AccountName.Scheme.IBAN, "DE832");

        assertThatThrownBy(() -> read(cut).numberOf(last)).hasMessageContaining("line end");
        assertThatThrownBy(() -> read(cut).ibansOf(100)).hasMessageContaining("line end");
        assertThatThrownBy(() -> read(cut).ibanOf(100)).hasMessageContaining("line end");
        assertThatThrownBy(() -> read(cut).accounts()).hasMessageContaining("line end");
        assertThat(read(cut).ibanOf(10_030)).contains("DE831");
        assertThat(read(cut).numberOf(new AccountName(AccountName.Scheme.IBAN, "DE831")))
                .contains(10_030L);
        assertThat(read(cut + "75\n").numberOf(last)).contains(10_075L);
    }

    private IbanTable read(String text) throws IOException {
        return IbanTable.read(Files.writeString(dir.resolve(IbanTable.FILE), text));
    }

    @Test
    void requestsShareOneTableUntilItsFileChanges() throws IOException {
        Path path = dir.resolve("shared.csv");
        var file = new IbanFile(path);
        assertThat(file.read().accounts()).isEmpty();

        FileTime first = Files.getLastModifiedTime(Files.writeString(path, "DE021001,1\n"));
        assertThat(file.read()).isSameAs(file.read());

        Files.setLastModifiedTime(Files.writeString(path, "DE021001,2\n"), first);
        assertThat(file.read().accounts()).containsEntry("DE021001", 2L);
    }
}
