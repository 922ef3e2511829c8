package granary.cli.folder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
        assertThat(new RememberedFloor(dir).height()).isZero();

        LongStream.rangeClosed(1, 40).parallel().forEach(i -> new RememberedFloor(dir).raise(41 - i));

        assertThat(new RememberedFloor(dir).height()).isEqualTo(40);
    }

    @Test
    void damagedFileIsAnErrorAndNotZero() throws IOException {
        Files.writeString(dir.resolve("floor"), "");

        assertThatThrownBy(new RememberedFloor(dir)::height).isInstanceOf(SetupException.class);
    }
}
