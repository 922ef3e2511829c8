package granary.testbed.history;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The record of one run, as it was written and as the checks look at it. It judges nothing. */
final class History {
    final Setting setting;
    final Sends sends;
    final List<Read> reads;
    final Transfers transfers;
    final int[] order;
    final Sightings sightings;

    History(Path folder) throws IOException {
        setting = Setting.of(folder);
        sends = new Sends(folder);
        reads = Read.allIn(folder);
        transfers = new Transfers(sends, setting);
        order = Order.of(sends, transfers);
        sightings = new Sightings(sends, reads, setting);
    }
}
