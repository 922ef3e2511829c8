package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.localnet.LocalNetwork;
import granary.localnet.NetworkPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a command tells an operator when it refuses must be true. No node runs. */
class OperatorAdviceTest {
    private static final int LONGEST_FOLDER = 4095 - "/member.next.key".length();

    @TempDir
    Path dir;

    /** B2502. The next key is one that genesis names, so no charter is needed. */
    @Test
    void aChangeOfKeyThatCannotWriteHasChangedNoKey() throws IOException {
        Terminal member;
        try (LocalNetwork network = LocalNetwork.create(
                dir.resolve("network"), new NetworkPlan(NetworkPlan.Size.SMALL, 10, 1, NetworkPlan.Signing.EACH))) {
            member = Terminal.ofMember(dir.resolve("member"), network, 0);
        }
        member.offline("charter rekey").done();
        Path next = member.dir().resolve("member.next.key");
        Files.copy(member.dir().resolve("member.key"), next, StandardCopyOption.REPLACE_EXISTING);
        // This stands for a full disk: under so long a name of the folder, a temporary file's path is too long.
        Path deep = dir;
        while (deep.toString().length() < LONGEST_FOLDER - 200) {
            deep = deep.resolve("f".repeat(100));
        }
        Path withNoRoom = Files.createDirectories(deep)
                .resolve("f".repeat(LONGEST_FOLDER - 1 - deep.toString().length()));
        Files.move(member.dir(), withNoRoom);

        new Terminal(withNoRoom).offline("charter rekey --finish").wasStoppedInDoubt("cannot write");

        Files.move(withNoRoom, member.dir());
        assertThat(next).exists();
        member.offline("charter rekey --finish").done();
        assertThat(next).doesNotExist();
    }

    /** B2503. */
    @Test
    void aRestoredExecutorsMarkIsToBeEmptiedAndNotDeleted() {
        new Terminal(dir).offline("node fence execution:0").wasBadInput("an empty file");
    }
}
