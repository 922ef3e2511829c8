package granary.cli.folder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.client.SeenHeight;
import granary.runtime.SetupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RememberedFloorTest {
    @TempDir
    Path dir;

    @Test
    void keepsTheHighestOfManyAtOnce() {
        assertThat(new RememberedFloor(dir, 0).seen().height()).isZero();

        LongStream.rangeClosed(1, 40)
                .parallel()
                .forEach(i -> new RememberedFloor(dir, 0).raise(new SeenHeight(0, 41 - i)));

        assertThat(new RememberedFloor(dir, 0).seen().height()).isEqualTo(40);
    }

    /** B2451. */
    @Test
    void aHeightOfALaterEpochReplacesAnyOfAnEarlierOne() throws IOException {
        Files.writeString(dir.resolve("floor"), "1000000\n");
        var floor = new RememberedFloor(dir, 2);
        assertThat(floor.seen()).isEqualTo(new SeenHeight(2, 1_000_000));

        floor.raise(new SeenHeight(3, 40));
        floor.raise(new SeenHeight(2, 2_000_000));

        assertThat(new RememberedFloor(dir, 4).seen()).isEqualTo(new SeenHeight(3, 40));
    }

    @Test
    void damagedFileIsAnErrorAndNotZero() throws IOException {
        Files.writeString(dir.resolve("floor"), "");

        assertThatThrownBy(new RememberedFloor(dir, 0)::seen).isInstanceOf(SetupException.class);
    }
}
