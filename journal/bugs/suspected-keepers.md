# Suspicions about ZooKeeper

- **With a `--zookeeper` chroot that does not exist, a node stays unready and blames the majority.** True. Its log and `/readyz` now name the chroot, and it joins
  once that exists. It is not created, since a typing error would then begin an empty catalog. `MembershipTest.aChrootThatDoesNotExistIsNamed`.
