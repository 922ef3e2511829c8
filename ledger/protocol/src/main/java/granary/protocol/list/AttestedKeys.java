package granary.protocol.list;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.CommitteeSignatures;

/** One stretch of a list, with the signatures of the executors that found just these keys in it. */
public record AttestedKeys(ListQuery query, ListAnswer answer, CommitteeSignatures executors) implements Encodable {
    public static AttestedKeys read(LayoutReader in) {
        return new AttestedKeys(ListQuery.read(in), ListAnswer.read(in), CommitteeSignatures.read(in));
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(query).put(answer).put(executors);
    }
}
