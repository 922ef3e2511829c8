package granary.gateway.watch;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.genesis.Layer;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.ChainMessage.Blocks;
import granary.protocol.message.ChainMessage.BlocksRequest;
import granary.protocol.message.ChainMessage.Headers;
import granary.protocol.message.ChainMessage.HeadersRequest;
import granary.protocol.message.Message;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.TestGenesis;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Only the last block of the chain has a finalization, and every third orderer answers from a chain of its own. */
class SegmentSearchTest {
    private static final int BLOCKS = 5000;
    private static final int PER_ANSWER = 100;

    private final TestGenesis keys = new TestGenesis(NetworkSize.SMALL);
    private final List<Block> chain = chainWithBlocksEvery(100);
    private final List<Block> forgery = chainWithBlocksEvery(99);
    private final SegmentSearch search = new SegmentSearch(keys.verifier(), this::answer);
    private int requests;

    @Test
    void blocksFarBelowAFinalizationAreFoundAndProven() throws InterruptedException {
        for (int height : List.of(3000, 7, 1, 8, 4000)) {
            ChainSegment segment = search.from(height, Duration.ofMinutes(1)).orElseThrow();

            assertThat(segment.blocks())
                    .isEqualTo(chain.subList(
                            height - 1, height - 1 + segment.blocks().size()));
            assertThat(segment.finalized()).isEqualTo(chain.getLast().header());
        }
    }

    private Optional<Message> answer(ChainMessage request, Predicate<Message> isAnswer) {
        List<Block> blocks = requests++ % 3 == 0 ? forgery : chain;
        Vote vote = Vote.toFinalize(BLOCKS, chain.getLast().digest());
        Message answer = switch (request) {
            case BlocksRequest(long from) ->
                new Blocks(new ChainSegment(
                        blocks.subList((int) from - 1, (int) from - 1 + PER_ANSWER),
                        List.of(chain.getLast().header()),
                        new VoteCertificate(vote, keys.quorum(Layer.ORDERING, vote))));
            case HeadersRequest(long from, long through) ->
                new Headers(blocks.subList((int) Math.max(from - 1, through - PER_ANSWER), (int) through).stream()
                        .map(Block::header)
                        .toList());
            default -> throw new AssertionError(request);
        };
        return Optional.of(answer).filter(isAnswer);
    }

    private List<Block> chainWithBlocksEvery(long millis) {
        return Stream.iterate(
                        after(BlockHeader.first(keys.genesis()), millis), parent -> after(parent.header(), millis))
                .limit(BLOCKS)
                .toList();
    }

    private static Block after(BlockHeader parent, long millis) {
        return Block.after(
                parent,
                parent.view() + 1,
                parent.timeMillis() + millis,
                AvailabilityCertificate.EMPTY,
                Reservations.FULL);
    }
}
