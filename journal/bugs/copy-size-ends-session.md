# A long COPY ended its session

Found by a model that tested clients. The dispatcher kept the memory of all CopyData messages reserved until their
Query message ended, so a COPY above a twelfth of the heap exceeded the budget. `ClientInput` now releases it after
each batch. The test is `clients_copy_size_ends_session.py`.
