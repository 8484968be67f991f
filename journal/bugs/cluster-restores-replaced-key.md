# `cluster start` restored a replaced key

- **Found by.** A model testing the operator's tools.
- **Symptom.** A cluster's peer got a new key, ran, and lost its state directory. `cluster start` gave it the earlier key, and failed.
- **Cause.** A start copied replaced tokens to `credentials/`, but not a replaced key.
- **Fix.** It copies an intact key too, and keeps the earlier copy as `identity.pem.replaced`, since the state directory may be an old backup.
- **Test.** `ClusterDirectoryTest.restoresTheReplacedKeyAndNoDamagedOne`.
- **Script.** `cluster_start_restores_replaced_key.py`.
- **Cost.** One comparison of two small files at each start. Not timed.
