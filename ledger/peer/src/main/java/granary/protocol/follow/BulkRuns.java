package granary.protocol.follow;

import granary.protocol.batch.BatchCode;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.message.StorageMessage.StripeRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;

/** Divides batches into the runs that one request each may name. */
record BulkRuns(BatchCode code) {
    /** One request for many pieces asks each storage node for about so many bytes. */
    private static final int BULK_ANSWER_BYTES = 64 << 10;

    /** A piece of at most this size costs less than a request for it, so it is asked for even where it may be needless. */
    private static final int THIN_PIECE_BYTES = 1024;

    /** Every holder that is asked sends its piece of each batch. So a large batch shares a run only with those that lack about as many. */
    List<List<WantedBatch>> ofAlike(List<WantedBatch> batches) {
        var alike = new TreeMap<Integer, List<WantedBatch>>();
        for (WantedBatch batch : batches) {
            int lacking = code.pieceLength(batch.header()) <= THIN_PIECE_BYTES ? code.piecesNeeded() : batch.lacking();
            alike.computeIfAbsent(Integer.highestOneBit(lacking), _ -> new ArrayList<>())
                    .add(batch);
        }
        return alike.values().stream()
                .flatMap(group -> of(group, WantedBatch::header).stream())
                .toList();
    }

    <T> List<List<T>> of(List<T> batches, Function<T, BatchHeader> headerOf) {
        var runs = new ArrayList<List<T>>();
        int answerBytes = BULK_ANSWER_BYTES;
        for (T batch : batches) {
            if (answerBytes >= BULK_ANSWER_BYTES || runs.getLast().size() == StripeRequest.MAX_BATCHES) {
                runs.add(new ArrayList<>());
                answerBytes = 0;
            }
            runs.getLast().add(batch);
            answerBytes += PieceFetcher.PATH_BYTES + code.pieceLength(headerOf.apply(batch));
        }
        return runs;
    }
}
