package granary.runtime;

import static granary.runtime.Loopback.await;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.NodeId;
import granary.protocol.message.NodeStatus.State;
import granary.protocol.port.VoteMark;
import granary.runtime.disk.VoteMarkFile;
import granary.testkit.Slow;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A named pipe that nobody writes to stands for a file on a disk that hangs. */
@Timeout(180)
@Slow
class HungDiskTest {
    private static final NodeId ORDERER = NodeId.ordering(0);

    @Test
    void anOrdererIsNotReadyWhileItsVoteMarkCannotBeWritten(@TempDir Path dir) throws Exception {
        try (var net = new Loopback(dir)) {
            Probe machine = net.start(ORDERER).nextIncarnation();
            Path file = dir.resolve("mark");
            var markFile = new VoteMarkFile(file, net.genesis.network(), ORDERER, new byte[32]);
            VoteMark mark =
                    markFile.beside(machine.disk, machine.host.workers()).voteMark();
            assertThat(net.status(ORDERER).status().state()).isEqualTo(State.READY);
            assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor())
                    .isZero();

            try (var _ = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
                machine.run(() -> mark.write(new VoteMark.Stamp(2, 1), () -> {}));

                await(() -> net.status(ORDERER).status().state() == State.HALTED);
                assertThat(net.status(ORDERER).status().detail()).contains("busy with one write");
                Files.delete(file);
            }

            await(() -> net.status(ORDERER).status().state() == State.READY);
        }
    }
}
