package granary.testbed.sim;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.port.ImmutableFiles.Name;
import granary.protocol.port.Machine;
import granary.protocol.volume.BackgroundPace;
import granary.protocol.volume.ClosedFiles;
import granary.protocol.volume.FileScrubber;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class FileScrubberTest {
    private static final String KIND = "pack";

    private final SimWorld world = new SimWorld(1, NetworkSize.SMALL);
    private final Set<Long> lost = new TreeSet<>();
    private long count;
    private final SimNode node = world.start(
            NodeId.storage(0),
            (_, host, disk) -> new Scrubbing(new FileScrubber(
                    host, new BackgroundPace(host), disk, new Numbered(), (name, _) -> lost.add(name.number()))));

    private final class Numbered implements ClosedFiles {
        @Override
        public List<Name> after(@Nullable Name last, int limit) {
            return LongStream.range(last == null ? 0 : last.number() + 1, count)
                    .limit(limit)
                    .mapToObj(number -> new Name(KIND, number))
                    .toList();
        }

        @Override
        public boolean isOwn(Name name, ImmutableFiles.Reader file) {
            return true;
        }
    }

    private record Scrubbing(FileScrubber scrubber) implements Machine {
        @Override
        public void start() {
            scrubber.start();
        }

        @Override
        public void receive(Peer sender, Message message) {}
    }

    @Test
    void missingFilesAreFoundAtTheStartAndLater() {
        write(5500, 1);
        node.disk().files().remove(new Name(KIND, 5499));
        node.restart();
        world.runUntil(() -> node.machine(Scrubbing.class).scrubber().hasListedAll(), 500);
        assertThat(lost).containsExactly(5499L);

        node.disk().files().remove(new Name(KIND, 4000));
        world.runFor(7000);

        assertThat(lost).containsExactly(4000L, 5499L);
    }

    @Test
    void aNodeThatRestartsOftenStillReachesTheLastByte() {
        write(10, 3 << 20);
        node.disk().files().rot(new Name(KIND, 9), -1);

        for (int start = 0; start < 15; start++) {
            node.restart();
            world.runFor(2500);
            node.disk().writeBack();
        }

        assertThat(lost).containsExactly(9L);
    }

    /** Ten years' files of the mean size must be read within 30 days, which is one in every 6.7 s. They come after the check at the start. */
    @Test
    void thePaceGrowsWithTheNumberOfFiles() {
        world.runUntil(() -> node.machine(Scrubbing.class).scrubber().hasReadAll());
        write(385_000, 30_000_000);
        node.disk().files().rot(new Name(KIND, 9), -1);

        world.runFor(67_000);

        assertThat(lost).containsExactly(9L);
    }

    @Test
    void aPassGoesOnAcrossRestarts() {
        write(10, 3 << 20);
        for (int start = 0; start < 12; start++) {
            node.restart();
            world.runFor(2500);
            node.disk().writeBack();
        }

        node.disk().files().rot(new Name(KIND, 9), -1);
        world.runFor(8000);

        assertThat(lost).containsExactly(9L);
    }

    /** B2242. */
    @Test
    void everyStartReadsEveryByte() {
        write(200, 3 << 20);
        node.disk().files().rot(new Name(KIND, 199), 1 << 20);

        node.restart();
        world.runUntil(() -> node.machine(Scrubbing.class).scrubber().hasReadAll());

        assertThat(lost).containsExactly(199L);
        assertThat(node.monitor().metric("start_check_bytes")).isBetween(600L << 20, 601L << 20);
    }

    private void write(int files, int length) {
        var bytes = new byte[length];
        for (count = 0; count < files; count++) {
            node.disk().files().tamper(new Name(KIND, count), bytes);
        }
    }
}
