package granary.testbed.history.input;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A read that was answered, with the balance after the whole block at its height. */
public record AnsweredRead(int member, long account, long sentMicros, long doneMicros, long height, long balance) {
    static List<AnsweredRead> allIn(Path folder) throws IOException {
        var reads = new ArrayList<AnsweredRead>();
        new RecordTable(folder.resolve("reads.csv"), "member,account,sent_us,done_us,height,balance")
                .forEachRow(line -> {
                    if (line.length(3) > 0) {
                        int member = Math.toIntExact(line.number(0));
                        reads.add(new AnsweredRead(
                                member,
                                line.number(1),
                                line.number(2),
                                line.number(3),
                                line.number(4),
                                line.number(5)));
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
