package granary.gateway.console;

import granary.client.file.ReceiptFile;
import granary.gateway.http.Json;
import granary.gateway.watch.BlockOutline;
import granary.gateway.watch.ChainExplorer;
import granary.gateway.watch.RecentChain;
import granary.gateway.watch.TransactionJourney;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.CertifiedBatch;
import granary.protocol.chain.BlockHeader;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.state.Attestation;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.OutcomeProof;
import granary.protocol.transaction.Transaction;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Writes blocks, batches and transaction journeys as JSON for the web console. */
record ChainJson(Epoch epoch, RecentChain chain, Map<Long, NodeId> leaders) {
    private static final int TRANSACTIONS_PER_PAGE = 25;

    static ArrayNode signers(CommitteeSignatures signatures) {
        ArrayNode indices = Json.object().arrayNode();
        signatures.entries().forEach(entry -> indices.add(entry.signer()));
        return indices;
    }

    ObjectNode blocks(List<BlockOutline> blocks) {
        ObjectNode json = Json.object();
        json.putArray("blocks").addAll(blocks.stream().map(this::outline).toList());
        return json;
    }

    ObjectNode block(ChainExplorer.FinalBlock block) {
        ObjectNode json = outline(BlockOutline.of(block.block()));
        json.putObject("finalization")
                .put("height", block.finalizedHeight())
                .put(
                        "committee",
                        epoch.at(block.finalization().epoch()).ordering().size())
                .set("orderers", signers(block.finalization().voters()));
        List<CertifiedBatch> certified = block.block().certificate().certified();
        ArrayNode batches = json.putArray("batches");
        for (int index = 0; index < block.certified().size(); index++) {
            batches.add(batch(index, certified.get(index), block.certified().get(index)));
        }
        return json;
    }

    ObjectNode transactions(ChainExplorer.Batch batch, long from) {
        ObjectNode json =
                Json.object().put("transaction_count", batch.transactions().size());
        json.putArray("transactions")
                .addAll(batch.transactions().stream()
                        .skip(from)
                        .limit(TRANSACTIONS_PER_PAGE)
                        .map(ChainJson::transaction)
                        .toList());
        return json;
    }

    ObjectNode journey(TransactionJourney journey) {
        Optional<Attestation> agreed = journey.agreed(
                epoch.ofHeight(journey.receipt().height()).execution().quorum());
        ObjectNode json = Json.object()
                .put("batch_index", journey.batch().index())
                .put("place", journey.place())
                .put("transaction_count", journey.batch().transactions().size())
                .put(
                        "state_root",
                        agreed.map(root -> root.stateRoot().toString()).orElse(null))
                .put(
                        "receipt_file",
                        new ReceiptFile(journey.transaction(), OutcomeProof.own(journey.receipt())).toJson(epoch))
                .set("block", block(journey.block()));
        ArrayNode roots = json.putArray("roots");
        for (NodeId executor : epoch.execution().nodes()) {
            Optional<Attestation> root = Optional.ofNullable(journey.roots().get(executor));
            roots.addObject()
                    .put("executor", executor.toString())
                    .put(
                            "state_root",
                            root.map(signed -> signed.stateRoot().toString()).orElse(null))
                    .put("agrees", root.isPresent() && root.equals(agreed));
        }
        return json;
    }

    private ObjectNode outline(BlockOutline block) {
        BlockHeader header = block.header();
        return Json.object()
                .put("height", header.height())
                .put("time", Json.time(header.timeMillis()))
                .put("hash", header.digest().toString())
                .put("parent", header.parent().toString())
                .put("view", header.view())
                .put(
                        "leader",
                        header.isOpening()
                                ? null
                                : Objects.requireNonNull(leaders.get(header.view()))
                                        .toString())
                .put("batch_count", block.batches().size())
                .put(
                        "bytes",
                        block.batches().stream().mapToLong(BatchHeader::length).sum())
                .put(
                        "transactions",
                        block.batches().isEmpty()
                                ? Integer.valueOf(0)
                                : chain.record(header.height())
                                        .map(BlockRecord::results)
                                        .orElse(null));
    }

    private ObjectNode batch(int index, CertifiedBatch batch, boolean certified) {
        ArrayNode holders = Json.object().arrayNode();
        batch.holders().forEach(holders::add);
        BatchHeader header = batch.header();
        return Json.object()
                .put("index", index)
                .put("id", header.id().toString())
                .put("disperser", header.disperser().toString())
                .put("cut", Json.time(header.cutMillis()))
                .put("bytes", header.length())
                .put("certified", certified)
                .put("committee", epoch.storage().size())
                .put("pieces_needed", epoch.piecesNeeded())
                .set("holders", holders);
    }

    private static ObjectNode transaction(Transaction transaction) {
        return Json.object()
                .put("origin", Long.toString(transaction.key().origin()))
                .put("id", transaction.key().id().toString())
                .put("body_hash", transaction.key().bodyHash().toString())
                .put("bytes", Json.base64(transaction.bytes().array()));
    }
}
