# Only a record excuses a failure
