package granary.client.file;

import granary.protocol.genesis.Epoch;
import granary.protocol.register.RecordProof;
import granary.protocol.state.Seal;
import granary.protocol.statement.EntryChainPage;
import granary.protocol.statement.EntryProof;
import java.util.stream.Stream;

/** The oldest and the newest epoch among a file's seals. The file is only as good as the oldest, and needs the handovers up to the newest. */
record EpochSpan(long oldest, long newest) {
    static EpochSpan of(EntryChainPage chain, RecordProof account, RecordProof asset) {
        var epochs = Stream.concat(
                        chain.later().map(EntryProof::seal).stream(), Stream.of(account.seal(), asset.seal()))
                .mapToLong(Seal::epoch)
                .summaryStatistics();
        return new EpochSpan(epochs.getMin(), epochs.getMax());
    }

    boolean isHistoric(Epoch known) {
        return oldest < Math.max(newest, known.number());
    }
}
