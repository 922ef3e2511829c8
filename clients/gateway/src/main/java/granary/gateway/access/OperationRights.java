package granary.gateway.access;

import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.Operation;

/** Says which right a token needs to have an operation signed. There is no default, so a new operation must be given one. */
final class OperationRights {
    private OperationRights() {}

    static Permission neededFor(Operation operation) {
        return switch (operation) {
            case Operation.Transfer _,
                    Operation.Return _,
                    Operation.PlaceHold _,
                    Operation.PostHold _,
                    Operation.Clear _,
                    Operation.ReleaseHold _ -> Permission.PAY;
            case Operation.OpenAccount _ -> Permission.OPEN;
            case Operation.SetStatus set -> set.status() == AccountStatus.CLOSED ? Permission.OPEN : Permission.FREEZE;
            case Operation.DefineAsset _, Operation.Issue _, Operation.Redeem _ -> Permission.ISSUE;
            case Operation.Rekey _ -> Permission.REKEY;
            case Operation.SetIssuerFreeze _ -> Permission.FREEZE;
            case Operation.SetRestricted _, Operation.SetMemberConsent _, Operation.SetAccountConsent _ ->
                Permission.ISSUE;
        };
    }
}
