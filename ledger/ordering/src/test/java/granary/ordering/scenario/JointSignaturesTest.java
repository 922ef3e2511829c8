package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.Acknowledgement;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Timing;
import granary.protocol.message.StorageMessage.SignTogether;
import granary.protocol.message.StorageMessage.SignedTogether;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A hundred batches have a quorum of signatures each, which would fill seven blocks. The first twenty of sixty holders lie. */
class JointSignaturesTest {
    private static final int MEMBERS = 45;
    private static final int LIARS = 20;

    enum Answer {
        NONE,
        FORGED,
        OF_A_PART
    }

    private final Cluster cluster = new Cluster(new SimWorld(
            1, new TestGenesis(new NetworkSize(4, 60, 4), Timing.STANDARD, Capacity.standard(MEMBERS, 60))));

    @ParameterizedTest
    @EnumSource
    void aBacklogSharesOneQuorumWhateverLiarsAnswer(Answer lie) {
        IntStream.range(0, 60).forEach(holder -> answerAs(holder, lie));
        List<SignedHeader> backlog = IntStream.range(0, 100)
                .mapToObj(number -> cluster.batches.next(new MemberId(number % MEMBERS), 16))
                .toList();

        backlog.forEach(batch -> IntStream.range(0, 60)
                .forEach(holder -> cluster.holder(holder)
                        .sendToAll(
                                cluster.world.genesis().ordering().nodes(),
                                cluster.batches.acknowledged(holder, List.of(batch)))));
        cluster.world.runUntil(() -> backlog.stream().allMatch(cluster::isOrdered));

        assertThat(cluster.chain()).filteredOn(block -> !block.isEmpty()).hasSizeLessThanOrEqualTo(2);
        assertThat(cluster.chain())
                .map(Block::certificate)
                .allMatch(certificate -> cluster.world
                        .verifier()
                        .storage()
                        .certificate(certificate)
                        .holds());
    }

    private void answerAs(int holder, Answer lie) {
        boolean lies = holder < LIARS;
        cluster.holder(holder).on(SignTogether.class, (orderer, request) -> {
            List<Hash> all = request.batches();
            int kept = lies && lie == Answer.OF_A_PART ? all.size() * holder / LIARS : all.size();
            List<Hash> signed = lies && lie == Answer.FORGED ? List.of(Hash.ZERO) : all.subList(0, Math.max(1, kept));
            if (!lies || lie != Answer.NONE) {
                cluster.holder(holder)
                        .send(
                                orderer,
                                new SignedTogether(
                                        request.request(),
                                        IntStream.range(Math.max(1, kept), all.size())
                                                .boxed()
                                                .toList(),
                                        cluster.world
                                                .keys()
                                                .identity(NodeId.storage(holder))
                                                .sign(Acknowledgement.held(signed))));
            }
        });
    }
}
