package granary.testbed.model;

import granary.protocol.keys.Claim;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.TransactionBody;

/** Which transactions each version of the protocol has. A batch with any other is void. */
public final class ModelVersions {
    private ModelVersions() {}

    public static boolean has(int version, TransactionBody body) {
        Claim claim = body.claim();
        return version >= 3
                || (body.ticket() == null
                        && (claim == null || claim.charges().isEmpty())
                        && body.operations().stream().allMatch(ModelVersions::isInVersionTwo));
    }

    private static boolean isInVersionTwo(Operation operation) {
        return switch (operation) {
            case Operation.DefineAsset define -> define.powers().names().isEmpty();
            case Operation.Transfer _,
                    Operation.Issue _,
                    Operation.Redeem _,
                    Operation.OpenAccount _,
                    Operation.SetStatus _,
                    Operation.Rekey _,
                    Operation.PlaceHold _,
                    Operation.PostHold _,
                    Operation.ReleaseHold _ -> true;
            case Operation.Return _, Operation.Clear _, Operation.IssuerControl _ -> false;
        };
    }
}
