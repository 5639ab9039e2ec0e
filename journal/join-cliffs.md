# Joins that listed all pairs
