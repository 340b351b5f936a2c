# Testers of the packet path
