package granary.storage;

import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.ClientId;
import granary.protocol.limit.FairQueue;
import granary.protocol.locker.EvidenceLocker;
import granary.protocol.message.OperatorMessage.EvidenceItem;
import granary.protocol.message.OperatorMessage.EvidenceRequest;
import granary.protocol.port.Host;
import granary.protocol.verify.Fault;

/** Hands out evidence, members taking turns. An item is as large as a batch, so reading them is paced. */
final class EvidenceDesk {
    private static final long BYTES_PER_SECOND = 8_000_000;
    private static final int MAX_WAITING_EACH = 8;

    private record Question(ClientId client, EvidenceRequest request) {}

    private final Host host;
    private final EvidenceLocker locker;
    private final Allowance allowance;
    private final FairQueue<Question> waiting = new FairQueue<>();

    EvidenceDesk(Host host, EvidenceLocker locker) {
        this.host = host;
        this.locker = locker;
        allowance = new Allowance(100, host.clock().steadyMillis());
    }

    void onRequest(ClientId client, EvidenceRequest request) {
        if (waiting.weightOf(client.member()) >= MAX_WAITING_EACH) {
            host.monitor().blame(client, Fault.OVER_QUOTA);
            return;
        }
        waiting.add(client.member(), new Question(client, request));
        if (waiting.totalWeight() == 1) {
            answerWhenAffordable();
        }
    }

    private void answerWhenAffordable() {
        host.clock().after(allowance.waitMillis(BYTES_PER_SECOND, host.clock().steadyMillis()), () -> {
            Question question = waiting.remove();
            EvidenceItem item = locker.answer(question.request());
            if (item.evidence() instanceof Evidence.VoidBatch batch) {
                allowance.spend(batch.signedHeader().header().length());
            }
            host.network().send(question.client(), item);
            if (!waiting.isEmpty()) {
                answerWhenAffordable();
            }
        });
    }
}
