"""Stories are scripted callers, which go on beside the random ones and under the same faults.

Each opens accounts of its own, among the last members. It records *steps*, each with what it got and what the documents allow,
and *claims*, each with what it was told of a payment. The claims are judged against those members' final feeds.
"""

from . import access, accounts, ceremony, interbank, journals

# Each story, and the mean pause in seconds before it is told again.
STORIES = {
    journals.restored_gateway: 30, journals.restored_bank_files: 30, journals.restored_payments: 30, journals.unwritable_files: 90,
    accounts.imported: 90, accounts.wrong_keys: 90, accounts.rekeyed_bulk: 400, accounts.closed_lender: 90, accounts.receipts: 120,
    accounts.refusals: 180, accounts.drafts: 180,
    access.tokens: 240, access.unreachable_ledger: 400, interbank.route: 180, interbank.netting: 240, ceremony.founding: 3600,
}
# These spend minutes waiting for a journal to recover, so several callers tell each at once.
TELLERS = {journals.restored_gateway: 4, journals.restored_bank_files: 3, journals.restored_payments: 3}
