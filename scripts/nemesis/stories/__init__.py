"""Stories are scripted callers, which go on beside the random ones and under the same faults.

Each opens accounts of its own, among the last members. It records *steps*, each with what it got and what the documents allow,
and *claims*, each with what it was told of a payment. The claims are judged against those members' final feeds.
"""

from . import access, accounts, bank, ceremony, interbank, restores

# Each story, and the mean pause in seconds before it is told again.
STORIES = {
    restores.restored_gateway: 30, restores.restored_bank_files: 30, restores.restored_payments: 30, restores.unwritable_files: 90,
    accounts.imported: 90, accounts.wrong_keys: 90, accounts.rekeyed_bulk: 400, accounts.closed_lender: 90, accounts.receipts: 120,
    accounts.refusals: 180, accounts.drafts: 180,
    access.tokens: 240, access.unreachable_ledger: 400, interbank.route: 180, interbank.netting: 240, ceremony.founding: 3600,
    bank.issuers_say: 60, bank.daily_limit: 60, bank.long_draft: 60, bank.returns: 60, bank.lists: 60,
}
# Several callers tell each of these at once.
TELLERS = {restores.restored_gateway: 4, restores.restored_bank_files: 3, restores.restored_payments: 3, bank.long_draft: 2}
