package granary.testbed.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.transaction.Operation.Transfer;
import granary.runtime.SetupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TraceFileTest {
    private static final String HEADER = "at_us,id,from,to,amount,after\n";

    @TempDir
    Path folder;

    @Test
    void keepsTransfersThatTheLedgerWillRefuse() throws IOException {
        Load load = read(HEADER + "0,7,-1,99999999999,-9223372036854775808,\n5,8,46,46,9223372036854775807,\n");

        assertThat(load.transfer(0)).isEqualTo(new Transfer(-1, 99_999_999_999L, Long.MIN_VALUE));
        assertThat(load.transfer(1)).isEqualTo(new Transfer(46, 46, Long.MAX_VALUE));
        assertThat(load.member(0)).isEqualTo(44);
        assertThat(load.member(1)).isEqualTo(1);
        assertThat(load.lastMicros()).isEqualTo(5);
    }

    @Test
    void readsWhatOtherToolsWrite() throws IOException {
        assertThat(read("\ufeffat_us,id,from,to,amount,after\r\n0,1,2,3,4,\"\"\r\n\r\n 1, 2, 2, 3, 4, 1")
                        .rows())
                .isEqualTo(2);
        assertThat(read("0,1,2,3,4,\n").rows()).isEqualTo(1);
        assertThat(read(HEADER).rows()).isZero();
    }

    @Test
    void anIdMayBeLargerThanALong() throws IOException {
        String huge = "340282366920938463463374607431768211455";
        Load load = read(HEADER + "0," + huge + ",1,2,3,\n0,5,1,2,3," + huge + "\n0," + huge + ",1,2,3,\n");

        assertThat(load.id(2)).isEqualTo(huge);
        assertThat(load.links().head(2)).isZero();
        assertThat(load.links().awaited(1)).isZero();
    }

    @Test
    void findsEveryRetryAmongManyIds() throws IOException {
        int ids = 40_000;
        Load load = read(IntStream.range(0, 2 * ids)
                .mapToObj(row -> row + "," + (1 + ((long) (row % ids) << 32)) + ",1,2,3,\n")
                .collect(Collectors.joining()));

        assertThat(IntStream.range(0, 2 * ids))
                .allMatch(row ->
                        load.links().head(row) == row % ids && load.links().sends(row) == 2);
    }

    @Test
    void aRowMayWaitForItsOwnIdOrALaterOne() throws IOException {
        IdLinks links = read(HEADER + "0,1,1,2,3,2\n0,2,1,2,3,\n0,2,1,2,3,2\n").links();

        var waiters = new ArrayList<Integer>();
        links.forEachWaiter(2, waiters::add);
        assertThat(waiters).containsExactly(0, 2);
        assertThat(links.isAwaited(0)).isFalse();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "10,2,1,2,3|expected the 6 fields",
                "10,2,1,2,3,,|expected the 6 fields",
                "9,2,1,2,3,|sorted by time",
                "-1,2,1,2,3,|at_us must be between",
                "10,0,1,2,3,|id must be a positive integer",
                "10,x,1,2,3,|id must be a positive integer",
                "10,2,,2,3,|from must be",
                "10,2,1,2,3.5,|amount must be",
                "10,2,1,2,9223372036854775808,|amount must be a signed 64-bit integer",
                "10,2,1,2,3,77|an id that no row has",
                "10,2,1,2,3,2|can never be due"
            })
    void namesTheMalformedLine(String line, String problem) {
        assertThatThrownBy(() -> read(HEADER + "10,1,1,2,3,\n\n" + line + "\n20,3,1,2,3,\n"))
                .isInstanceOf(SetupException.class)
                .hasMessageContaining("line 4: ")
                .hasMessageContaining(problem);
    }

    @Test
    void namesTheLineOfBytesThatAreNotText() throws IOException {
        Path file = Files.write(folder.resolve("trace"), new byte[] {'\n', (byte) 0xff, (byte) 0xfe, '\n'});

        assertThatThrownBy(() -> TraceFile.read(file))
                .isInstanceOf(SetupException.class)
                .hasMessageContaining("line 2");
    }

    private Load read(String text) throws IOException {
        return TraceFile.read(Files.writeString(folder.resolve("trace.csv"), text));
    }
}
