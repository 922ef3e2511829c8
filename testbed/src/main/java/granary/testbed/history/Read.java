package granary.testbed.history;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A read that was answered, with the balance after the whole block at its height. */
record Read(int member, long account, long sentMicros, long doneMicros, long height, long balance) {
    static List<Read> allIn(Path folder) throws IOException {
        var reads = new ArrayList<Read>();
        new Table(folder.resolve("reads.csv"), "member,account,sent_us,done_us,height,balance").forEachRow(line -> {
            if (line.length(3) > 0) {
                int member = Math.toIntExact(line.number(0));
                reads.add(new Read(
                        member, line.number(1), line.number(2), line.number(3), line.number(4), line.number(5)));
            }
        });
        return reads;
    }

    @Override
    public String toString() {
        return "member %d's read of account %d (sent at %d us: %d at height %d)"
                .formatted(member, account, sentMicros, balance, height);
    }
}
