package granary.testbed.history.input;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The record of one run, as it was written and as the checks look at it. It judges nothing. */
public final class History {
    public final RunSetting setting;
    public final Sends sends;
    public final List<AnsweredRead> reads;
    public final Transfers transfers;
    public final int[] order;
    public final FirstProofTimes sightings;

    public History(Path folder) throws IOException {
        setting = RunSetting.of(folder);
        sends = new Sends(folder);
        reads = AnsweredRead.allIn(folder);
        transfers = new Transfers(sends, setting);
        order = ReceiptOrder.of(sends, transfers);
        sightings = new FirstProofTimes(sends, reads, setting);
    }
}
